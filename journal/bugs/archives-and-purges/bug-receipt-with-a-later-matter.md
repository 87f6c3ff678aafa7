# After a restore, a receipt that listed a later matter was refused

**How it showed.** Its rerun was a `conflict`: this cluster has skipped that number.

**Found by** a model that tested the operator's tools.

**Cause.** A restored collection accepted its archive's numbers only from its creation on.

**Fix.** It is empty at any earlier number that it has not lost.

**Test.** `test_a_restored_cluster_reruns_what_it_may_not_answer_by_a_pattern`.

**Cost.** None.
