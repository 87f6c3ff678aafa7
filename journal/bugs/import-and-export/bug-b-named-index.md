# B: Python's `upload` dropped a named index

**How it showed.** After `frame.set_index("privileged")`, the documents were uploaded without that attribute.

**Cause.** Only an index named `id` was turned back into a column.

**Fix.** Every named level of the index is, unless a column has its name. One that is no attribute is refused like any unknown column.

**Test.** `test_a_named_index_is_uploaded_like_a_column`. **Cost.** An index with a name that means nothing must lose it first.
