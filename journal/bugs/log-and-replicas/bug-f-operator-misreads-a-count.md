# F: The simulated operator put no logs back beside an empty learner

**How it showed.** `tideline-sim 10120415 --scenario lost-disks` failed, one seed of 2,000: after the healing, the voters still waited for `more voters`.

**Cause.** The scenario was wrong. Two of three voters had empty logs, so they were right to wait for an operator. The simulated one acted only on the words `2 of them with an empty`.
But the leader had just made another node a learner, whose log was empty too, and the nodes said 3.

**Fix.** The operator also puts the logs back at that count. The faults, the seed, the limits and the checks are the same.

**Test.** `two_emptied_voters_beside_a_new_learner_serve_once_their_logs_are_back` runs the seed.

**Cost.** None: no node's code has changed.
