# A closing forgot an acknowledged split

A model that checked a record of requests against the promises found it.

**How it showed.** A matter was closed while its split by hand waited for a node. It opened with its old shards, and no longer split by itself.

**Cause.** A closing removes the children, and keeps the parents' number.

**Fix.** From version 8 the log refuses to begin a closing during a split that somebody has asked for. One that began by itself gives way, and begins again after the opening.

**Test.** `a_closing_is_refused_only_during_a_split_that_has_been_asked_for`.

**Cost.** The operator waits for the split, or cancels it.
