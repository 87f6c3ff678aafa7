# `versions` forgot a person's second group

**How it showed.** It left out a deleted id of her second matter, and said that nothing was deleted there.

**Found by** a model that tested the guards.

**Cause.** It chose one grant for the whole request, although its answer is about each id by itself.

**Fix.** Each id is answered under the grant that shows most of its versions, and `deleted` is true if it is under any grant.

**Test.** `test_versions_are_listed_under_each_of_a_persons_groups`.
