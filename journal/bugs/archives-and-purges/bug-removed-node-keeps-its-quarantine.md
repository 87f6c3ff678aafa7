# A removed node kept its quarantined files

**Found by** a model that listed the known bugs from the runbook.

**How it showed.** A running node was removed with kept files on its disk. No later purge reached them, and `erasing` no longer named it.

**Cause.** A removal asked only whether the node held replicas.

**Cure.** It is refused while the node runs and tells the log of such files. Deleting them for the operator would destroy what may be the last copy of acknowledged writes.
A node that is down can still be removed, since a machine that is gone can delete nothing.

**Test.** `test_a_running_node_is_not_removed_while_it_keeps_quarantined_files`
