# E: one broken connection gets a write refused

**How it showed.** With one of three nodes down, the coordinator's connections were reset 15 times under load. 12 of 3,227 writes failed as `shard_unavailable`, although a majority was up throughout.

**Cause.** A call to store parts was made once. If its connection broke, that replica counted as having refused.

**Fix.** A call that fails early is made once more after 20 ms, if a write is still waiting for it (`replication/src/write/mod.rs`). Storing a part twice is harmless.
In the same run none of 3,160 writes failed with a first version, which also repeated calls that no write waited for.

**Test.** `one_broken_connection_gets_no_write_refused`.

**Cost.** A write that has no majority is refused 20 ms later.

**What it doesn't explain.** It is not shown to be the cause of the 143 writes of [One scheduler](../../one-scheduler.md). That cluster was large enough for relays, so small writes already had three routes,
and only one node failed at a time.
