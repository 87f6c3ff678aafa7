# A: Salvage mixed two clusters, and left out a history in silence

**How it showed.** Given the folders of two clusters, `salvage` wrote the documents of both to one file. Given two histories of one cluster, it read one
and exited with 0. Before a force nothing is marked as kept, so that could be the very history that the cluster still had. No release had this bug.

**Cause.** It knew a collection only by its number, and said nothing of the checkpoints that it passed over.

**Fix.** It refuses folders whose `identity` names different clusters. It names each checkpoint that doesn't lead to the one that it read, and exits with 1.

**Tests.** `test_the_folders_of_two_clusters_are_not_mixed`, `a_checkpoint_of_another_history_is_named`.

**Cost.** After a force and new writes, the exit status is 1 although all of the lost history is written. Folders from before 0.3.0, or from a cluster's first second, name no
cluster, so only their checkpoints can show that they differ.
