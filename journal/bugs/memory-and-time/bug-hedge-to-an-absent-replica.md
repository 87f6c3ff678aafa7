# A hedge gave up live work for an absent replica

**How it showed.** A shard with one live replica that was late had that work cancelled, and then waited out a timeout on a node that was away.

**Found by.** A model that read the journal.

**Cause.** A hedge went to the second replica, whatever was known of it.

**Fix.** No work is given up for a node that has been silent, and that the log has not heard of either.

**Test.** `a_hedge_gives_up_no_work_for_an_absent_replica`. No large cluster has run it.

**Cost.** None.
