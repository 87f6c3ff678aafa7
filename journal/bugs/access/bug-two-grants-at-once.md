# Two grants that were set at once hid a hand-over

**Found by** a model that recorded requests under faults.

**How it showed.** The manual's own pair of grants was accepted in 6 of 10 tries when it was sent side by side. In turn, the second gets `conflict`.

**Cause.** The node checked all pairs, but the log compared only the group's own record with what the node had seen.

**Fix.** From version 8 a new grant is planned again if any group has changed. We kept the check of pairs out of the log, since a rule of the log can never change.

**Test.** `a_stalled_grant_is_judged_beside_the_grants_that_came_first`, and `grants_that_are_sent_together_all_succeed`

**Cost.** Of grants that are sent together, one succeeds in each round of the log. Beyond 128 at once, some are `overloaded`.
