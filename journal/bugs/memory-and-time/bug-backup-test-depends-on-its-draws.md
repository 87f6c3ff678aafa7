# The test of backup requests depended on its random draws

**How it showed.** It failed in 19 of 64 runs, by waiting for the late node.

**Found by** the test suite.

**Cause.** A round sends backups only if it has spent most of its time in the network, and the test's round trip took 2 ms. Two things make simulated work take longer.
The first turns of the simulated scheduler take a millisecond each, and `simulate_thread_delay` adds up to 39 ms to one call in 16.

**Fix.** A hop takes 2 ms, and the test turns the delay of threads off. The limit of 30 ms is the same. It then passed 200 runs of 200. With the delay off and the old hop, it still failed 4 of 25.

**Test.** `backup_requests_hide_a_node_that_is_too_little_late_to_be_hedged`.
