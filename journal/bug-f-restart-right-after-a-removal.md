# F: The last two nodes wait for good after a restart right after a removal (open)

**How it shows.** `tideline-sim 11370497 --scenario shrinking` fails, one seed of 4,000. A cluster shrinks to two nodes during partitions. The last voter to leave is switched off as soon as it
seems to have left, and the other two restart at that moment. Both answer and both have their logs, but they wait for `more voters`. They serve nothing, so no answer is wrong.

**Cause.** It is not confirmed. The run's log shows that the leaving voter was elected while the voters were changing, 20 ms before it was switched off. So the others' logs probably still name it.

**Not fixed.** No cure has been tried. We have not tried either whether starting the removed node again, or a force, ends the wait.

**Test.** `the_last_two_nodes_restart_right_after_a_voter_is_removed` is expected to fail.
