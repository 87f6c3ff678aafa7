# F: One dead node stops a cluster whose voters have restarted together

**How it showed.** Of four nodes, the one that doesn't vote was dead, and two voters were killed and restarted. All three voters and a majority of each shard's
replicas were up, yet nothing was served until the fourth returned. `bcd56c1` served after 0.4 s, and 0.3.0 after 1 s. That breaks P74. Since 0.3.0 the same goes for
five voters of which one is dead.

**Cause.** [The roll call](bug-a-absent-witness.md), which keeps voters that have gone back from serving without acknowledged writes.

**Not fixed, and no fix is possible.** Let 1, 2 and 3 vote, and 4 not. Voter 3 hears nothing for a minute, and then 1 and 2 ask it to recover, while 4 is silent.

- In one history, 4 is dead, and 1 and 2 were off for that minute. P74 wants them to serve.
- In the other, 3 was cut off. The others acknowledged a hold, 4 was cut off in turn, and 1 and 2 went back whole by a minute. Only 4 has the hold, and to serve breaks P12.

The three voters have the same files, clocks and messages in both. With one of three voters down and a second restarted, the twin needs only one old disk: those two made the commit.
A refusal that names the node and the way out is the smaller harm, and [an operator's word](../../../docs/guides/runbook.md#a-node-is-missing-after-a-restart) ends the wait. These cures fail:

- **Go on once a majority of each shard has answered.** Release 0.7.0 did, and [lost a write](bug-going-on-by-itself-loses-a-write.md).
- **Take a dead node off the roll, in the log.** In the second history it has come back within that minute, and the entry which says so is lost with the hold.
- **Let it come back only with every voter's consent.** It then waits for a dead voter, which breaks P74 as well.
- **Commit on every voter.** One dead voter then stops all writes.

**Test.** `voters_that_restart_together_serve_although_another_node_is_dead` is expected to fail.
