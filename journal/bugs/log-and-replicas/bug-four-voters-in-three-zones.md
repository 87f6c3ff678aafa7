# Four voters in three zones stopped with one zone

**How it showed.** After one of five nodes was removed, two of the four votes lay in one zone for good.

**Found by** a model that tested the operator's tools.

**Cause.** The planner exchanged votes, but never gave one up unless its node was leaving.

**Fix.** Of four voters, one gives up its vote if the other three then lie in three zones, or on three machines.

**Test.** `a_fourth_vote_is_given_up_only_if_that_makes_each_zone_dispensable`.

**Cost.** None.
