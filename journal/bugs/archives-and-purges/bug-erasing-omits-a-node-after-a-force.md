# After a force, a purge ended although a stopped node had the text

**How it showed.** The lost stretch had given a node a replica, and that node was still down. `erasing` became empty.

**Found by** a model that tested the operator's tools.

**Cause.** The log knew nothing of that replica, and a node counted as keeping unexplained data only once it had said so.

**Fix.** A force makes every node count so, for the purges after it. A node denies it only once each replica on its disk is placed there, deleted or quarantined.

**Test.** `test_a_node_that_is_down_since_a_force_is_erasing_until_it_has_looked_at_its_disk`.

**Cost.** After a force, no purge ends until each absent node has returned or been removed. A node that joined in the lost stretch is still unknown to the log.
