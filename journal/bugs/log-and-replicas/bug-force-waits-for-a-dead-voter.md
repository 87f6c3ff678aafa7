# A force waited for a voter that had answered once and died

**How it showed.** The forced voters said `voters [3] have answered before` until all of them were restarted.

**Found by** a model that read the journal.

**Cause.** A force [waits for such a voter](bug-a-force-gives-up-a-paused-voter.md), which may only have paused with the last copy of an entry. No timeout can tell that from a death, and an operator had no way to say which it was.

**Fix.** `tideline cluster go-on-without` takes the voter's number, and the force then gives it up. `status` says so.

**Test.** `a_force_goes_on_without_a_voter_that_has_answered_once_an_operator_names_it`.
