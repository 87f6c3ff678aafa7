# A repeated promotion skipped what the first try had left

**How it showed.** `promote --all` failed for a new matter and the keys. Run again, it succeeded without either.

**Found by** a model that tested the operator's tools.

**Cause.** It learns of an archive only from followers, and had promoted the last of them first.

**Fix.** New collections become empty followers, and the keys are taken, before any is promoted. A failure there stops it.

**Test.** `test_a_promotion_that_fails_for_a_new_matter_can_be_repeated`.

**Cost.** Keys or a new matter that can't be read now hold up all promotions with the archive, and not only their own.
