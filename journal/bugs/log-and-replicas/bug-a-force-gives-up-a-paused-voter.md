# A: a force that was meant for a missing node gave up a paused voter

**How it showed.** The voters waited for a missing node, and were forced as the runbook says. One of them paused for four seconds. The others began a new lineage,
so running nodes ended themselves, and every node kept parts that no purge reaches. Staged with a second voter on an empty disk, it **lost an acknowledged command**
that only the paused voter still had. With every voter on its latest disk nothing can be lost, since any majority has each committed entry.

**Cause.** One flag both ended the roll call and allowed a bare majority, and a forced round gave a voter only three seconds.

**Fix.** A recovery remembers the voters that have answered it (`Recovery::heard`), and uses its force only in a round that they all answer. A roll call begins only once
a recovery quorum has answered, so a voter that has named the missing node has heard all that it needs. The set passes to the next recovery until the target
is reached, so that a repeated force loses nothing either. It also guards the best survivor of a lost majority.

**Tests.** `a_force_gives_up_no_voter_that_has_answered_and_then_pauses` and `a_voter_that_has_answered_and_is_gone_is_named_and_a_restart_gives_it_up`.

**Cost.** If a voter answers and then goes for good, or can't write to its disk, it must be stopped and the others restarted before a force helps. `status` names it.
A force also waits for a voter that has answered and whose disk then turns out not to fit, since it may be the one that knows better. `status` says both, and the wait ends once it has its own disk or an empty one
(`a_force_names_a_voter_that_has_answered_and_does_not_fit_and_goes_on_once_it_is_emptied`).

**What it doesn't reach.** A voter that has been silent ever since the forced one started can't be told from a lost one. The forced one then says `more voters`, and
the runbook says to check that first.
