# A node that was down was removed with its quarantined files

**How it showed.** No purge reached those files afterwards, and `erasing` no longer named the node.

**Found by** the model that cured `salvage`.

**Cause.** Only a running node was refused, so that a lost machine stayed removable.

**Fix.** A node that is down is refused too, unless the operator gives `--disk-is-gone`. The log knows only of a quarantine that the node has reported.

**Test.** `test_a_node_that_is_down_is_not_removed_while_it_keeps_quarantined_files`.

**Cost.** One flag, for a lost machine that had a quarantine.
