# E5: small patches of long lists keep a shard from opening

**How it showed.** After 1,000 patches of 40 documents with 65,536 keywords each, a node was not ready for minutes at every start.

**Cause.** Each `remove` went through the whole list.

**Fix.** A column needs only the list's length, and how often it holds the keywords that patches name. Reading a document marks removed keywords and drops them once, at the end
(`model/src/patch.rs`). Either way the list is read once.

**Test.** `a_long_list_is_not_read_again_for_each_amendment`.

**Cost.** None.
