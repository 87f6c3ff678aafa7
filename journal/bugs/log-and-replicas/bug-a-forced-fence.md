# A: A forced fence could lose entries without a new lineage

**How it showed.** It was found by reading.

**Cause.** Only the survey decided whether the force had been needed. A voter could fall silent after it.

**Fix.** Any round that needs the force goes back to reserve an era of a new lineage, unless the recovery has one already.

**Tests.** `a_fence_that_needs_force_begins_a_new_lineage_although_the_survey_did_not`.

**Cost.** None.
