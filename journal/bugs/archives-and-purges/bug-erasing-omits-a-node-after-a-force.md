# After a force, a purge ended although a stopped node had the text

**How it showed.** The lost stretch had given a node a replica, and that node was still down. `erasing` became empty.

**Found by** a model that tested the operator's tools.

**Cause.** The log knew nothing of that replica, and a node counted as keeping unexplained data only once it had said so.

**Fix.** A force makes every node count so, for the purges after it. A node denies it only once each replica on its disk is placed there, deleted or quarantined.

**Test.** `test_a_node_that_is_down_since_a_force_is_erasing_until_it_has_looked_at_its_disk`.

**Cost.** After a force, no purge ends until each absent node has returned or been removed.

**A node that joined in the lost stretch** was still left out, as another model that tested forces showed. After a force, `erasing` now also names the nodes of the answering node's configuration that the log doesn't know.
One that joins counts as keeping something until it denies that. The test is `test_a_node_that_joined_in_the_lost_stretch_is_erasing_until_it_has_looked_at_its_disk`.
The other nodes [learn of it through the log](bug-erasing-depends-on-who-answers.md).
At first such a node could not be removed, so one that was gone for good held up every purge. `cluster remove` now takes it.
