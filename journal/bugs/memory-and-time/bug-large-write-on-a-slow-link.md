# A large write never got through a link of 10 Mbit/s

**How it showed.** On an idle cluster whose nodes each sent at that rate, a write of 15 MB failed with `shard_unavailable` on every try.

**Found by.** A model that tested the core.

**Cause.** Each call to a replica had the time for its own bytes, although all calls share the coordinator's link.
With nine nodes, each connection's ping also waited behind the part for over its 4 s, so live peers were given up.

**Fix.** A call of a large write has the time for the most bytes that the node's large writes were waiting for at once since it began.
Any other call of over 64 KiB gets the time for those that are awaited when it begins (`a_middling_write_has_the_time_to_wait_behind_a_large_one_on_a_slow_link`).
A call of over 256 KiB takes a connection without pings, and small calls on the usual connection stand in for those.

**Test.** `large_writes_have_the_time_that_all_their_calls_take_on_one_slow_link` and `test_a_large_write_gets_through_a_slow_link_whose_buffers_outlast_a_ping`.

**Cost.** One more connection to each peer during loads. A large write whose replicas keep their connections but don't answer fails later: after a second for each MB in all those calls.
