# F: One dead node stops a cluster whose voters have restarted together

**How it showed.** Of four nodes, the one that doesn't vote was dead, and two voters were killed and restarted. All three voters and a majority of each shard's
replicas were up, yet nothing was served until the fourth returned. `bcd56c1` served after 0.4 s, and 0.3.0 after 1 s. That breaks P74. Since 0.3.0 the same goes for
five voters of which one is dead.

**Cause.** [The roll call](bug-a-absent-witness.md), which keeps voters that have gone back from serving without acknowledged writes.

**Not fixed, and no fix is possible.** The voters' disks, and all that they hear, are the same after a power cut with a dead node as after going back whole with an
absent witness. Whatever they do in one case they do in the other, so either P74 or P12 breaks. A refusal that names the node and the way out is the smaller harm, so the
roll call stays. [An operator's word](../../../docs/guides/runbook.md#a-node-is-missing-after-a-restart) ends the wait.

**Test.** `voters_that_restart_together_serve_although_another_node_is_dead` is expected to fail.
