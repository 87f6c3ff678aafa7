# A: A seed that went on alone aborted when the other voters reached it

It was found in the fix of [A6](bug-a6-lone-voter.md).

**How it showed.** A lone seed that no node had called went on as the only voter. Once the other voters reached it, it aborted.

**Cause.** It handed their calls to Raft, which mixed their entries with those that it had committed alone.

**Fix.** A node whose log has never had another member refuses as soon as another voter calls, and says that it waits for an operator.

**Test.** `a_seed_that_went_on_alone_refuses_once_the_other_voters_reach_it`.
