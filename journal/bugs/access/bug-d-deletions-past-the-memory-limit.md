# D: Questions about deletions took a node past its memory limit

It was found in the fix of [a deleted mailbox that has changed](../import-and-export/bug-b-deleted-mailbox-has-changed.md).

**How it showed.** 1,000 deleted ids had 400 versions each. A hundred requests with `deleted` at once took a node of 256 MiB to 316 MiB.

**Cause.** Each request listed every version of a deleted id, but held memory only for the deletions.

**Fix.** It keeps the versions as a set of bits, as a search does.

**Test.** `test_many_questions_about_deletions_keep_a_node_within_its_memory_limit`.

**Cost.** A few bits for each row of the shard while a request runs, also if little was deleted.
