# A: A learner hid two old disks

It was found in the fix of [A5](bug-a5-two-old-disks.md), by one of 1,400 new seeds of `lost-disks`.

**How it showed.** Two voters were on old disks, and a learner had everything. The recovery went ahead, and the next leader overwrote committed entries.

**Cause.** The evidence of what had been committed was compared with the best log of any node. But a learner can't be elected, so what only it has is lost.

**Fix.** Only the voters' logs count.

**Test.** `a_learner_that_has_the_last_entries_does_not_hide_that_the_voters_have_lost_them`.
