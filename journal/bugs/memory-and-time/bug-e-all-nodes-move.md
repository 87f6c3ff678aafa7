# E: a cluster whose nodes had all moved never started

**How it showed.** Four nodes were stopped, and all got new addresses, in their own settings and in their seeds. None became ready in two minutes. All earlier releases did the same.

**The cause.** The voters found each other and recovered. Then they replayed the log, whose old addresses replaced those of the seeds. So no poll arrived that could have [named a new one](../log-and-replicas/bug-a-moved-node.md).

**The fix.** If a node has no leader, and a seed or peer doesn't answer at its address in the log, it polls once at the configured one. It keeps that for 10 s if it is answered.

**The test.** `test_nodes_that_all_move_while_stopped_find_each_other_by_their_seeds`.

**The cost.** While there is no leader, a dead seed whose configured address is out of date takes a second poll, of up to 1.5 s.
