# Backups never went on after a force that had lost only a hold

**How it showed.** The error and the runbook said to place the hold again, but every backup was still refused.

**Found by** a model that tested the operator's tools.

**Cause.** An older check refused any seal from the lost stretch. It stood in for the comparison of holds, which the decision of ownership now makes.

**Fix.** That check is gone. The hash chain, the keys, the attributes and the holds decide.

**Test.** `test_backups_go_on_after_a_force_once_the_lost_hold_is_placed_again`.

**Cost.** The new seal lists the lost snapshots as lost, as the cluster does, so the archive no longer verifies a receipt that names one.
