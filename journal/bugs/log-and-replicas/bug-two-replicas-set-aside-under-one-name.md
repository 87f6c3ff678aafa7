# A replica could not be set aside twice at one position of the log

**How it showed.** After a forced recovery, a test of the runbook now and then waited for ever, and the node logged `Directory not empty`.

**Found by** a model that was mending the log.

**Cause.** A node gave its quarantined replica to its empty peers before it had judged it, set it aside, and copied the same fork back. The second folder got the name of the first, which is the log's position.

**Fix.** A folder takes the first unused number from that position on. A quarantined replica that is ahead of the log is given to no peer.

**Test.** `a_replica_is_set_aside_although_another_was_at_the_same_position`

**Cost.** None.
