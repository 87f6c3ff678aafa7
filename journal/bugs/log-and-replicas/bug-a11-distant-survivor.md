# A11: A forced recovery discarded the best log

**How it showed.** The only voter with the whole log was 100 ms away, and was not counted.

**Cause.** A round ended 50 ms after a bare majority had answered.

**Fix.** A forced round waits for every voter, for up to three seconds. A voter that has begun to recover again now gives
that up when its log reaches the target, since it would otherwise need a second force.

**Tests.** `a_forced_recovery_waits_for_a_distant_voter` and `voters_that_are_forced_long_before_the_others_need_no_second_force`.

**Cost.** A forced recovery takes up to nine seconds longer if a voter is silent.
