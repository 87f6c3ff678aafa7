# The test of backup requests depended on its random draws

**How it showed.** It failed in 19 of 64 runs, by waiting for the late node.

**Found by** the test suite.

**Cause.** A round sends backups only if it has spent most of its time in the network. The test's round trip takes 2 ms, but `simulate_thread_delay` makes one call in 16 of simulated work up to 39 ms late.
Such a round rightly sent no backup, and one late call could pass the test's limit of 30 ms by itself.

**Fix.** The test turns that delay off. A first fix had only doubled the time of a hop, in the wrong belief that simulated work takes at most 3 ms. A hop takes 1 ms again, and the limit is the same.

**Test.** `backup_requests_hide_a_node_that_is_too_little_late_to_be_hedged`.
