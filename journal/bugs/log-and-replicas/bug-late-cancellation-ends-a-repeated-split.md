# A late cancellation ended a split that had been asked for again

**How it showed.** A cancellation timed out on a paused node, and was taken back by asking for the same split. When the node resumed, the split was gone.

**Found by** a model that tested the core.

**Cause.** A request for the split that was under way committed nothing, so nothing showed the cancellation to be older.

**Fix.** From cluster version 6 on it commits a command that only moves the split's position.

**Test.** `test_a_late_cancellation_spares_a_split_that_was_asked_for_again`.
