# E: a move just after a large write takes a small node past its memory limit (open)

**How it shows.** A node with much memory takes a write of 52 MiB, and is drained before its next checkpoint. The target has a limit of 128 MiB. The kernel killed it again and again, and the move didn't end in the 40 seconds that we watched. 0.5.0 does the same.

**Found by** rerunning the case of [a large unclaimed part](bug-a-large-unclaimed-part.md), in runs where the write was committed after all.

**Cause.** Not traced. The write is still in the queue, so the target probably fetches and indexes it whole. The same move passes once the write is saved.

**Fix.** None was tried.

**Test.** `test_a_move_just_after_a_large_write_keeps_a_small_node_within_its_limit`, which is expected to fail.

**Cost.** None.
