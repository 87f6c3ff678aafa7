# C11: after a rotation the list had no key in use

**How it showed.** The list that `signers --rotate` printed held only retired keys, so every later receipt was NOT VERIFIED with
it. A backup made then knew only the new key of the node that sealed it.

**Cause.** A node made its new key only when it next had something to sign.

**Fix.** Each node watches the log for rotations, and registers a new key at once. The rotation's answer waits up to five seconds
for the nodes that are up. The list names the nodes whose key is still missing, and the command prints them.

**Test.** `the_list_after_a_rotation_has_the_keys_that_will_sign`.

**Cost.** A rotation commits one entry for each node, and can take five seconds while a node that has just failed still seems alive.
