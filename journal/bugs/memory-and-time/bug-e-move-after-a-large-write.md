# E: a move just after a large write takes a small node past its memory limit

**How it shows.** A node with much memory takes a write of 52 MiB, and is drained before its next checkpoint. The target has a limit of 128 MiB. The kernel killed it again and again, and the move didn't end in the 40 seconds that we watched. 0.5.0 does the same.

**Found by** rerunning the case of [a large unclaimed part](../log-and-replicas/bug-a-large-unclaimed-part.md), in runs where the write was committed after all.

**Cause.** The write was still in the queue, so the target fetched its part in one message, copied it to store it, and indexed it whole. It received the message before it reserved anything.

**Fix.** A large part is fetched, stored and indexed [in pieces](../../work-in-bounded-pieces.md).

**Test.** `test_a_move_just_after_a_large_write_keeps_a_small_node_within_its_limit`, with text that compresses and text that doesn't.

**Cost.** The part and the bulk of its index are written to the disk once more.
