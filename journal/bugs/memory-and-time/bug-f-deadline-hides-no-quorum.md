# F: A search with a short deadline didn't say that its node had no quorum

**How it showed.** While the voters waited for a dead node, a search with `timeout_ms` 3000 ended as `incomplete`, "while no shard was at work". With 20 s it
got `no_quorum`, which named the node. A search that fails must name the cause.

**Cause.** The log tries for some seconds before it refuses a read, and the search's deadline came first.

**Fix.** If no shard was at work and the node isn't ready, the message says what the node is waiting for. The code stays `incomplete`. It costs nothing.

**Test.** `a_search_whose_time_runs_out_before_the_log_gives_up_names_the_cause`.
