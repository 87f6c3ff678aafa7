# Cancellations that were sent together got `overloaded`

**How it showed.** Of many cancellations of a split that were sent at once, some were refused, even if no split was under way.

**Found by** a model that tested the fix of [late commands](bug-late-command-undoes-a-later-one.md), which caused it.

**Cause.** Each cancellation is logged, and voids every step that was planned before it, other cancellations too. A voided one was planned again, up to 16 times, and only one got through in each round.

**Fix.** A voided cancellation has nothing left to do unless a split is under way. It then tries once more. If that is voided too, the split has ended, and any other was asked for after the cancellation.

**Test.** `cancellations_that_are_sent_together_all_succeed`.
