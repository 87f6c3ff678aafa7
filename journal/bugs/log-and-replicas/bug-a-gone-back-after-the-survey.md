# A: A voter that went back after another's survey spared both the roll call

**How it showed.** One of two voters went back whole. The other had the last entry, but didn't know that it was committed, and went back whole a moment later. The cluster then
served without that write, although the node that had made it was on the roll and away.

**Cause.** Only the survey decided whether to call the roll, and it had found a voter beyond doubt. The target came from the fence, when that voter had lost the entry. The first voter
reached it at once, and so counted as beyond doubt for the second.

**Fix.** If the reports of a later step need a roll call that the survey didn't, the recovery begins again.

**Test.** `a_voter_that_goes_back_whole_after_another_s_survey_makes_it_call_the_roll`.

**Cost.** Voters whose restarts overlap by so little now wait for every node, as those that restart together do.
