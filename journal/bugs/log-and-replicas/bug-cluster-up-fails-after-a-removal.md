# `cluster up` failed once a node had been removed

**How it showed.** It waited two minutes for the removed node, and then killed the others. Any other node that stayed unready did the same, even if it was waiting for an operator's command.

**Found by** a model that tested the operator's tools.

**Cause.** Every folder was taken for a member, and the launcher had the time limit of a test.

**Fix.** A node says that it is removed only if the log has it so. The launcher then stops it and leaves it out. It waits for the others without a limit, and says every 20 s what for.

**Test.** `test_a_cluster_comes_back_without_the_node_that_was_removed`, and `test_the_nodes_stay_up_while_one_waits_for_an_operator`.

**Cost.** None.
