# A: A node that had moved never answered the roll call

**How it showed.** All nodes were stopped, one got a new address in its own configuration, and all were started. With four nodes the voters waited for it for ever. With two, neither recovered.
Release 0.3.0 recovered in both cases.

**Cause.** A node records its new address through the log. [The roll call](bug-a-absent-witness.md), and [the second vote](bug-a-cluster-of-two.md), made the log wait for that node at its old one.

**Fix.** A node sends its address with its polls until its cluster state has it, and a node without a leader uses that. An earlier program skips the field.

**Test.** `test_a_node_that_moves_while_all_are_stopped_is_found`.

**Cost.** A few bytes in the first polls of a start. A node of release 0.3 that moves sends no address, and so needs force.
