# A: Below version 4, earlier programs and lone voters still take a foreign log

This is what [the comparison of logs](bug-a-a-foreign-disk-before-the-name.md) and [its sequel](bug-a-earlier-programs-fence-for-a-foreign-log.md) leave. The cluster may serve the other
one's collections, and lose its log. In each case the nodes of this program see just what they see in some honest cluster, so to wait would stop that one.

1. **The other voters run an earlier program, and have restarted too.** They have no cluster state until there is a leader, and say only where their logs end and which era they are in. A foreign log of no
   later era, which begins before theirs end, gives the very messages of a voter that led until a power cut. To wait would stop every cluster that loses power during its upgrade.
   To hide the log would lose committed entries if one of the others had an old disk. The node's own `seen` can tell, but not if it is the foreign one, or is missing, as after an earlier program. Nor can it if the
   foreign log has compacted the marked entry, or has one of the same term and leader there.
2. **The node with the disk runs an earlier program,** which shows no entries before it leads.
   - If the other voters have restarted too, or there is only one, a better log of no later era is again that of a voter which led until the power failed.
   - A log that is no better than the others' is that of a voter which was away. It is not elected, but the earlier program keeps its entries as far as their terms match the leader's, or its snapshot covers
     them. That node then serves a mixed state, and may hand it on if it leads later. The same happens once the cluster's log has overtaken one that was held back.
3. **The foreign log has a single voter, and no voter answers its node,** or this cluster has only that voter. With the foreign `marks` too, that is bit for bit a start which the node has rightly made in its own cluster,
   if the configurations name the same seeds. The same goes for a cluster that was founded alone, if the node's marks can't tell, as in the first case.

**What could still be told.** Two of these could be narrowed in principle.

- In the first case a foreign log of a later era is held back only if it has no name. A node with a name asks nothing before it answers, which keeps the check out of every cluster at version 4.
- In the second, the entries or the snapshot of a foreign leader show what its report doesn't. A running voter then [keeps a copy](bug-a-running-voters-keep-no-copy.md) of its log. It doesn't refuse, because an
  earlier program forgets the nodes' earlier starts, and so the snapshot of an honest leader can look as foreign.

**Tests.** These are expected to fail:

1. `restarted_voters_of_an_earlier_program_take_no_foreign_log`.
2. `restarted_voters_take_no_foreign_log_of_their_own_era_from_an_earlier_program` and `an_earlier_program_mixes_no_worse_foreign_log_with_the_cluster_s`.
3. `both_folders_of_a_lone_voter_go_not_on_alone_in_another_cluster`.

**Since then,** no cluster runs below version 4, and [the comparison of logs is gone](../../founding-with-an-id.md), with the tests that staged earlier programs. Only the third case is left, and only if the node gets both folders.
