# The test of slow highlights failed now and then, since they were quick

**Found by** the project's CI.

**How it showed.** `slow_highlights_leave_threads_for_writes_and_for_quick_ones` failed once in CI, and once on a crowded machine. The kept output has no message, and 44 further runs passed.

**Cause.** The test needs its 64 searches to outlast a write and another search. Their filter of 10,000 alternatives has been cheap since phrases are filed by their last word, so the first of them ended after 1.3 s, and their million highlights each got some refused as `overloaded`. The test had under a second to spare.

**Fix.** The three tests of slow highlights use a phrase of 10,000 words that fails only at its first. One such search ran into a deadline of 20 s, and has one highlight. The assertions are the same.

**Test.** That test, `slow_highlights_do_not_keep_another_users_long_text_waiting` and `highlights_that_prove_slow_halfway_are_whole`.
