# A: A cluster below version 4 took the log of a foreign disk

**How it showed.** Three voters were below version 4, as during an upgrade from before 0.3.0. One got the data folder of another cluster, with its
own marks, the foreign ones or none.

- If the foreign log was the better one, it was elected, and every node served the other cluster's collections. Voters that kept running kept no copy of their logs.
- If it was the worse one and had a name, a healthy voter that restarted said that its *own* disk was of another cluster, and advised to replace it.
- The disk of a node that doesn't vote could have the second effect, and could make a restarted voter set its log aside.

**Cause.** Only the name told two clusters apart, and a node that knew none took the first that it heard.

**A cure that failed.** A recovery waited if some node had a name and most voters had logs without it. Two voters with disks from before the name then no longer recovered from the third,
the healthy voters remembered the foreign node's last commit, and it did nothing if the foreign disk had no name either.

**Fix.** The voters compare what their logs hold, and drop a report that most of them speak against before anything of it is remembered.
Beside voters of an earlier program, a node compares eras, and the nodes' starts with those in the leader's state. A log that one seed founded alone waits for most of the configured seeds.
[What is left](bug-a-earlier-programs-take-a-foreign-log.md) has a file of its own.

**Tests.** `a_cluster_that_has_no_name_yet_takes_no_log_from_a_foreign_disk`, and those of `consensus/tests/cluster/nameless.rs`, which try twelve foreign folders with three kinds of marks.

**Cost.** A new call, `Outline`, which adds a round trip to each step of a recovery below version 4. There a restarted voter serves only after its survey. If half of the voters or more have gone back with
their marks to before version 4, and further than the last one's log reaches (usually 10,000 entries), that one must be forced. To the nodes it is just a foreign disk.
Beside running voters of an earlier program, a log from before every node's latest start is set aside and fetched again.

**Since then,** no cluster runs below version 4, and [the comparison of logs is gone](../../founding-with-an-id.md), with the tests that staged earlier programs.
