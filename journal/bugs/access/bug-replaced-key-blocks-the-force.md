# After a lost majority, neither the replaced root key nor the valid one could force

**Found by** a model that tested the operator's tools.

**How it showed.** The key was replaced on one node. Later two machines of three were set up anew from the cluster's folder, which had the first hash. They showed the old key their status, and answered the new one with `no_quorum`.

**Cause.** A node that knew of no succession asked the others only whether they used its own hash, and the two new machines vouched for each other.

**Fix.** Until a node has read the log, it asks the others every second for the hashes that each key has had, and takes any list that shows a replacement. It also asks whether a key was replaced before it takes its own configuration's word.

**Test.** `test_machines_that_are_set_up_anew_after_a_lost_majority_take_the_valid_key_and_its_force`.

**Cost.** One small call to each known node every second, while a node waits for the log.
