# A: A cluster below version 4 takes the log of a foreign disk (open)

**How it shows.** Three voters are below version 4, as during an upgrade from before 0.3.0. One gets the data folder of a cluster that has a name, with its
own marks, the foreign ones or none.

- If the foreign log is the better one, it is elected, and every node serves the other cluster's collections. Voters that restart first set their logs aside as
  `log/*.abandoned`. Those that keep running keep no copy.
- If it is the worse one, the cluster stops. A healthy voter that restarts says that its *own* disk is of another cluster, and advises to replace it.
- The disk of a node that doesn't vote can have the second effect, and can make a restarted voter set its log aside and fetch it again.

**Cause.** Only the name tells two clusters apart. A node that knows none takes the first that it hears (`round` in `consensus/src/voter/recover.rs`), and a node that
has one doesn't count a node without one as a stranger. Without their marks, these disks are just what two voters have that went back to before version 4, beside a
third that has everything. There the named log must win, and here it must not, so all that the nodes could do is wait.

**What was tried.** A recovery waited if some node had a name and a majority of the voters had logs without it, and a node reported a name that it found in its own log.
No foreign collection was served in the first case of the test. It was undone, for these reasons:

- Two voters with disks and marks from before version 4 no longer recovered from the third (`disks_from_before_the_name_catch_up_after_a_power_cut`).
- The healthy voters still remembered the foreign node's last commit, and so waited on after its disk was replaced.
- By reading: a running voter that has the name in its log, but doesn't know it to be committed, counts as nameless. So a crash of the other two could stop an honest cluster.
  To avoid that, every reply would have to say whether the log has a name, which those of 0.3.0 don't.
- It does nothing if the foreign disk has no name either.

**Test.** `a_cluster_that_has_no_name_yet_takes_no_log_from_a_foreign_disk`, which is expected to fail.
