# A new attribute spoiled the receipts of a search of several matters

**How it showed.** One matter got an attribute that another had with a different type. Earlier receipts no longer reran or verified.

**Found by** a model that tested the exactness of answers.

**Cause.** The types were compared in today's schemas.

**Fix.** The log and the seals record when each attribute came. Only those of the snapshot count, or else the first.

**Test.** `test_values_of_an_attribute_that_came_later_change_no_rerun`, and `test_a_restored_cluster_reruns_what_it_may_not_answer_by_a_pattern`.

**Cost.** Nothing says when an attribute came under an earlier version, so a receipt that 0.9.0 has spoiled stays so.
