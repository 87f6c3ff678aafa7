# The tests of the memory limit were changed after they had failed (no bug)

**How it showed.** Since d6354880 they count the program's own pages as 40 MiB, although a debug build's take more.

**Found by.** A model that read the journal.

**Verdict.** A model that had not made the change read it again. The limit is for memory that no file backs, which those pages aren't. A test of the peak alone still leaves the node 40 MiB less than its limit, and
in a test that subtracts the pages of files, the constant cancels out. So none allows more than it did when the program had that size.

[The one peak of 143 MiB](../../long-runs-of-notes.md) didn't recur in ten more runs of `test_a_burst_of_thousands_of_writes_keeps_a_small_node_within_its_memory_limit` on a loaded machine. None ran in a control group.
