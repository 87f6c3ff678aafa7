# A split makes requests fail (open)

**How it showed.** [Under half of the highest rate](../../a-split-in-spare-time.md), up to 6% of small writes were refused. And a search that asks no shard for 30 s after the switch fails.

**Found by.** A model that read the journal.

**Cause.** For the writes, a model of the policy shows one way, which has not been traced on a real split. Once searches queue, a coordinator runs only 16 writes at a time. At 0.4 s each those are
40 a second of the 50 that come, and the rest are shed. The paused search still asks the old shards, which have been retired.

**Fix.** None has been tried. Writes could be left to wait while a split runs, and a search that fails on retired shards could begin again at the same snapshot.

**Test.** `small_writes_that_a_split_has_slowed_are_not_refused` and `a_search_that_was_paused_across_a_switch_is_answered_by_the_new_shards`, both expected to fail.

**Cost.** None.
