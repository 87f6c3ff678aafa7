# After `restore --lost-shard`, no purge of any collection ended

**How it showed.** The damaged files stayed as `shards/*.kept`. No purge could reach them, so `erasing` named their node until an operator had deleted them.

**Found by** the recorded check under faults.

**Cause.** They were quarantined like data of a lost history, although they are of the log's own.

**Fix.** They are set aside as `*.damaged.kept`, and the replica deletes them once it has matched the log, before it serves. Until then they hold up only their own shard. If the node meets a log that has gone back
meanwhile, they are quarantined after all.

**Test.** `the_damaged_files_of_a_restored_shard_hold_up_no_purge_and_go_once_it_serves`

**Cost.** None. Folders that 0.7.0 has set aside must still be deleted by hand, since nothing says why they were kept.
