# After an opening, a filter took a bound of another history

**How it showed.** After a force, a range of `_written` by a lost number is refused, since later writes may have lower numbers. Once the matter had been closed and opened, it was answered.

**Found by** a model that tested the operator's tools, from reading.

**Cause.** Numbers from before the collection are harmless, and the check took its id for its creation. An opening gives it a new id.

**Fix.** It uses the position that first created the collection.

**Test.** `test_a_bound_of_another_history_stays_refused_after_an_opening`.

**Cost.** None.
