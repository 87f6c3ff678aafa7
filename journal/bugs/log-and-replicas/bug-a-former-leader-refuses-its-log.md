# A: A former leader refuses its own log during an upgrade

**How it shows.** In the middle of an upgrade from `bcd56c1`, a former leader once said that its log was another cluster's, and advised an empty disk. The disk was good. The other nodes serve.

**Found by** a run of an upgrade. About 490 more restarts into 0.5.0, mostly of leaders and under load, didn't show it again. The cause below was found by reading and then staged, so that run may have had another.

**Cause.** Beside voters of an earlier program, a log must have one of the nodes' last starts, or else end before them (`compare_starts`). A deposed leader may have entries that were never committed, and so seem to
reach beyond starts that it has missed. That takes a start of every node, its own included, before its log is mended.

**Fix,** of the advice only. The node says to empty no disk yet, and the runbook says to let it catch up under the earlier program, which compares no logs.

The refusal stays. Such voters show no entries, and the earlier program didn't record how far its log was committed. So the node can't tell this log from another cluster's of the same length,
and to accept the one would give the other's disk to this cluster.

**Tests.** `a_former_leader_is_not_told_to_empty_its_disk`. `a_former_leader_that_missed_a_start_of_every_node_rejoins_voters_of_an_earlier_program` is expected to fail.

**Cost.** None.

**Since then,** no cluster runs below version 4, and [the comparison of logs is gone](../../founding-with-an-id.md), with the tests that staged earlier programs. That ends this bug.
