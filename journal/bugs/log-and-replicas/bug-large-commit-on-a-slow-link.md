# A large commit never landed on a slow link

**How it showed.** On links of 10 Mbit/s, a write of 60,000 scopes or a million ids ended with `outcome_unknown` however often it was sent, and the leader was deposed.

**Found by** a model that tested the core.

**Cause.** A commit got two seconds whatever its size, and after 600 ms its copies took other routes over the same links. On its way from the leader, the entry also held up the heartbeats on its connection.

**Fix.** Each wait of a commit grows by a second for every 256 KiB, as that of an append did already. A call of the log that has over 512 KiB takes the connection for copies.

**Test.** `a_command_that_takes_seconds_on_each_link_is_committed_through_any_node` and `a_large_call_of_the_log_does_not_use_the_connection_of_its_heartbeats`.

**Cost.** A large commit whose first route is broken tries the next one that much later.
