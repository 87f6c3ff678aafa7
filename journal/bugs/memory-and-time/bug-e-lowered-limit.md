# E: a start ignores a lowered memory limit

**How it showed.** A node that restarted with half the limit loaded all that it had. Under a hard limit it would never have come up.

**Cause.** Opening a replica reserved nothing, since a full node must be able to restart.

**Fix.** The two cases are now told apart by `data/memory-limit`, which holds the limit under which the node has had its replicas (`replication/src/lowered_limit.rs`).
With the same limit nothing is refused, so no estimate can keep a full node down. With a lower one, replicas open one at a time and reserve memory file by file, and so do large
writes that they replay. One that doesn't fit stays closed, counts as neither damaged nor lost, and tries again when there is room. Once all serve, the lower limit is recorded.

A node that held 181 MiB and was restarted with 192 peaked at 152, served one collection of two, and served the other after the first was dropped.

**Tests.** `a_node_that_restarts_keeps_to_a_lowered_limit` used to demand that the node also serve everything, which takes all rows on the disk. It now demands that the
replicas refuse by name, and that they serve from their own files under the old limit. The others are `a_drop_makes_room_for_the_replicas_that_a_lowered_limit_left_closed`,
`an_unsaved_write_that_is_too_large_for_a_lowered_limit_waits_for_a_higher_one` and `a_full_node_that_restarts_with_the_same_limit_opens_everything`.

**Cost.** One more small file, which earlier programs ignore. Under a lowered limit a start is slower, and needs room for three times the rows of the file that it is reading.

**What is left.** A fall of under a 64th goes unnoticed. So did [a limit that was lowered as a node was upgraded](bug-e-limit-lowered-in-an-upgrade.md).
