# After a force, only some nodes knew that a purge had not ended

**How it showed.** A node had joined in the lost stretch, taken a replica, and was down. The seeds named it in `erasing`, but a fourth node gave an empty list.

**Found by** a model that read an earlier fix. It was then staged on five processes.

**Cause.** Each node named only the forgotten nodes of its own `peers.toml`, and `cluster add` rewrites that file only for the seeds.

**Fix.** A node tells the log of each forgotten node that its configuration or its mark names (`NoteForgotten`). It does so before it says that its own disk is clean, so `erasing` is never empty in between.

**Test.** `test_every_node_names_a_forgotten_node_that_one_of_them_remembers`.

**Cost.** Once a cluster has been forced, a node that `cluster add` has configured and that never starts holds up purges until `cluster remove`. Taking it out of `peers.toml` is no longer enough.

**What has no cure.** If no surviving `peers.toml` or mark names the node, the survivors' disks are those of a cluster that it never joined. A rule that waited for it would also keep that cluster's purges from ending.
The node is named again, and erases, when it returns.

**The operator's folder does know.** It records the last number that `cluster add` gave, so `confirm` sends that, and the log notes each lower one that it lacks (`test_a_purge_waits_for_a_forgotten_node_that_only_the_folder_remembers`).
The command now demands the folder, or that number as `--last-node` for a cluster without one (`test_a_purge_waits_for_a_forgotten_node_that_no_other_remembers`). A warning had come first, and cured nothing. The route refuses `holds` without the number too, so 0.8.0's command can't confirm them.
