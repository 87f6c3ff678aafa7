# Three restores failed without need, or halfway

**How it showed.** Nodes of 0.9.0 got half of a closed matter and said `unknown variant`. The runbook's `restore --with-access` after a force exited with 1. A whole restore with `--signer` failed for a drop that an earlier cluster had signed.

**Found by** a model that tested the archives.

**Cause.** The first step came before one that those nodes lack. The cluster's own collections counted as names that are taken. And the earlier cluster's key comes only with another collection of the archive.

**Fix.** A closed matter is refused before anything is made on such nodes. A whole restore with the keys passes over a collection of which the cluster has all writes and holds. A drop by an unknown key is looked at again after the other collections. If none brings the key, `--signer` is still needed.

**Test.** `test_nodes_of_0_9_are_given_nothing_of_a_closed_matter`, `test_the_keys_are_taken_from_a_clusters_own_archive_after_a_force` and `test_a_whole_restore_leaves_out_what_an_earlier_cluster_has_dropped`.

**Cost.** One more request for each collection of a restore with the keys.
