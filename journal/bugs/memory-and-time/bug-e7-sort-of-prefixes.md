# E7: a sort by keywords that are prefixes of each other overflowed the stack

**How it showed.** With 5,800 such keywords, one sorted search took minutes and then aborted its coordinator.

**The cause.** The sort of rank keys sorted each group of alike keys again, without a limit. Here each level split off
one key, and read all the others from their start.

**The fix.** Keys that are still alike after four levels are sorted by comparison.

**The test.** `keys_that_are_prefixes_of_each_other_are_read_only_a_few_times_each`.

**The cost.** None that is known. Ordinary ids are told apart in one or two levels.
