# A: After a force, the last replica is of no use if it was ahead of its own log

**How it showed.** `tideline-sim 8080621 --scenario found-disks` failed, one seed of 1,500. Two of three nodes lost their disks, and the recovery was forced from the third.
That node's replicas of two shards held write 119, which its log lacked. Both shards then answered `corrupt_data`, also for the earlier writes that the log had.

**Cause,** as far as the run's log shows. A voter may apply a commit that it has heard of before its own log holds it. A replica can't go back, so one with a write that the log
lacks needs a peer's copy, and no peer had one. Its files are kept, so [salvage](../docs/guides/runbook.md#salvaging-documents) should get the documents out. That was not tried on this case.

**Not fixed.** No cure has been tried yet. One is to save no write in a checkpoint before the node's own log has it. Another is to rebuild the replica from its own history up to the log's last write.

**Test.** `a_replica_that_is_ahead_of_its_own_log_serves_again_after_a_force` is expected to fail.
