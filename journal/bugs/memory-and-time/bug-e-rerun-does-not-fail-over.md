# E: `tideline rerun` stayed with a node that had failed

**How it showed.** With three URLs and the first node paused, it waited ten minutes for each receipt. While nodes restarted, 5 of 145 reruns failed.

**Found by** a tester of the clients.

**Cause.** It chose one node, as the commands do whose request must not be repeated.

**Fix.** It retries and fails over as `search` does. Each try first asks `/livez` with the short timeout.

**Test.** `test_the_command_goes_on_to_another_node_if_the_first_fails`.

**Cost.** One more round trip for each receipt. During an outage each is tried for two minutes. A node that pauses in the middle of a rerun still costs the ten minutes.
