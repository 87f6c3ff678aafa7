# E15: four `explain` requests stopped large writes

**How it showed.** While they ran, a write of 2 MB to another collection failed.

**The cause.** A shard's part was one turn in the scheduler's long lane, whose few threads large writes need.

**The fix.** Tokens are counted in steps, so `explain` runs in short turns like a facet. The counted tokens are
reserved.

**The test.** `the_tokens_that_explain_lists_are_counted_in_many_steps_and_in_reserved_memory`.

**The cost.** `explain` now shares the threads of searches, by its fair share, and no longer has a low priority.
