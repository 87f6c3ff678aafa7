# A large write never got through a link of 10 Mbit/s

**How it showed.** On an idle cluster whose nodes each sent at that rate, a write of 15 MB failed with `shard_unavailable` on every try.

**Found by.** A model that tested the core.

**Cause.** Each call to a replica had the time for its own bytes, although all calls share the coordinator's link.

**Fix.** A call of a large write has the time for the most bytes that the node's large writes were waiting for at once since it began.

**Test.** `large_writes_have_the_time_that_all_their_calls_take_on_one_slow_link`.

**Cost.** A large write whose replicas keep their connections but don't answer fails later: after a second for each MB in all those calls.
