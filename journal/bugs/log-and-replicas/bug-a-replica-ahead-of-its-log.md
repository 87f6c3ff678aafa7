# A: After a force, the last replica was of no use if it was ahead of its own log

**How it showed.** `tideline-sim 8080621 --scenario found-disks` failed, one seed of 1,500. Two of three nodes lost their disks, and the recovery was forced from the third.
That node's replicas of two shards held write 119, which its log lacked. Both shards then answered `corrupt_data`, also for the earlier writes that the log had.

**Cause.** A node applies a commit that it has heard of before its own log holds it. Here the reply to the last chunk of a Raft snapshot was lost, so the leader sent that voter
no entries for three seconds. A replica can't go back, so one with a write that the log lacks needed a peer's copy, and no peer had one.

**Fix.** A replica's files hold its whole history. If no peer supplies a copy, the node looks for kept files of the shard that match the log's hash chain far enough, and applies
their writes up to there to a new index. The kept files don't change. It does so only if they have the mark `forced`, which a start gives them when the lineage has risen.
Without a force the later writes were never given up, and the shard still refuses.

To save no write before the node's own log has it would not have helped a node that doesn't vote, nor a log on an older disk.

**Tests.** The eight in `replication/tests/cluster/forced.rs` need no seed, and all fail without the fix. The first is `the_last_replica_serves_the_writes_of_a_forced_log_and_keeps_the_later_ones`.
`test_the_last_replica_is_rebuilt_if_it_has_saved_writes_that_the_forced_log_lacks` does it with real processes.

With this fix alone, the seed rebuilt both shards, and then failed for another reason. Its scenario took it for granted that a ready voter's log has every write after 2.5 seconds, so it
demanded two writes that no log had. It now asks the survivor where its log ends, and demands exactly the writes up to there, and that most voters' logs have them all. Other fixes have since shifted the random draws, so
`a_replica_that_is_ahead_of_its_own_log_serves_again_after_a_force` passes without reaching a rebuild.

**Cost.** A rebuild indexes the shard again, and needs disk and memory for two copies of it. It also begins if the peers are only out of reach, when waiting might have been quicker.
Files that 0.4.0 marked after a force lack the new mark, and are still only good for a salvage.
