# A promotion or a restore gave revoked grants back

**How it showed.** Grants that were revoked at the second site returned with the next promotion. A restore into the archive's own cluster undid every later change.

**Found by** a model that tested access, and a second model that tested the operator's tools.

**Cause.** A copy set each grant that differed from its own.

**Fix.** The log remembers which of the other cluster's changes it has taken for each group, and takes each once. A cluster's own copy is compared by position.

**Test.** `test_a_copy_undoes_no_later_change_of_a_grant`.

**Cost.** 32 bytes for each group. If both sites change a grant, the change that arrives last counts.
