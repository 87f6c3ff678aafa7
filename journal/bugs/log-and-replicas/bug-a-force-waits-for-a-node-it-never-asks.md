# A: a force waited for a node that it never asked

It was found in the fix of [a force that gave up a paused voter](bug-a-force-gives-up-a-paused-voter.md).

**How it showed.** The only log that was left was old, and named a former voter, which was running. An emptied voter was forced, and then said
`voters [4] have answered before` for good, although node 4 was up. No leader was elected.

**Cause.** The emptied voter knew that node only from its marks, as one that doesn't vote. So it asked it in the survey, but in no later round, and took it for silent.

**Fix.** A forced round asks every voter that has answered before.

**Test.** `a_force_waits_for_no_former_voter_that_it_does_not_ask`.

**Cost.** None.
