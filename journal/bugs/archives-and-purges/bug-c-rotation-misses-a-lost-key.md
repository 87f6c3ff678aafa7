# C: after a force, a rotation missed the key of a node that was down

**How it showed.** A node's key was registered in a stretch that a force lost. The operator rotated the keys while the node was down. It came back and registered that key, so a thief of it stayed trusted.

**Found by** a tester of the operator's tools.

**Cause.** A saved key that the log didn't know counted as new.

**Fix.** Before a node registers a saved key, it reads the log. It makes a new key if there has been a rotation, and it has registered no key since. If it has, the saved key is the newer one. It is then kept, so that its receipts still rerun.

**Test.** `a_saved_key_that_the_log_lacks_is_taken_into_use_unless_its_node_missed_a_rotation`.

**Cost.** Receipts of the key that is given up rerun only once an archive that names it is restored. They still verify with a list from before the force. The log can't show whether a rotation came before the lost stretch, so this also
concerns a node that joined or returned in that stretch, if the cluster had ever rotated. A backup then refuses an archive that has the key. A node that runs an earlier program, or that can't save its new key and starts again, still takes the old key.
