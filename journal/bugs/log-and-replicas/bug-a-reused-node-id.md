# A: `cluster add` reused an id, and overwrote the folders of live nodes

**How it showed.** After a removed node's folder had been deleted, the next node got its id, which the cluster never accepts
again, and the one after that overwrote a live node's certificates and configuration.

**Cause.** The cluster's folder was read only up to the first gap, and the next id was the count of nodes.

**Fix.** All nodes' folders are read, and the file `last-node` keeps the highest number given out. In a folder of an earlier
program, a highest node that was no seed and whose folder is already gone can't be known. Its id is then used once more,
overwrites nothing, and is refused by the cluster by name.

**Test.** `a_new_node_never_gets_the_number_of_one_whose_folder_was_deleted`. **Cost.** None.
