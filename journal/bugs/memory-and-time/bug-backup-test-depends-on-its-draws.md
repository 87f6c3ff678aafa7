# The test of backup requests depended on its random draws

**How it showed.** It failed in 19 of 64 runs, by waiting for the late node.

**Found by** the test suite.

**Cause.** A round sends backups only if it has spent most of its time in the network. The test's round trip took 2 ms, and the simulated work on a node up to 3 ms. A trace of a failing run showed 3 ms on most nodes, and rightly no backup.

**Fix.** A hop takes 2 ms, so the network always takes longer. The limit of 30 ms is the same.

**Test.** `backup_requests_hide_a_node_that_is_too_little_late_to_be_hedged`.
