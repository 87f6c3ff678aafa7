# A test took evicted files for a node's own memory

**How it showed.** On an overloaded machine, `test_old_snapshots_keep_a_node_within_its_limit` once found 66 MiB in a node that may have 64.

**Found by** a run of the tests.

**Cause.** Probably the measure, since that run can't be repeated. The test took the kernel's peak, less the mapped files at the end. Those are about 230 MiB, and whatever the kernel evicts of them then counts as the node's own.
With about 10 MiB paged out by hand, the same measure gave 67 to 70. Sampled every millisecond, the node's own memory stayed under 62 MiB in 24 passes, while the measure was up to 4 MiB too low.

**Fix.** The test samples the node's own memory, and takes the most that was ever mapped off the kernel's peak. Both must be within the limit. Four other checks still use the old measure.

**Test.** The same.

**Cost.** None.
