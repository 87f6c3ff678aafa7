# A split under load got writes refused, and can get searches refused (partly open)

**How it showed.** [At half of the highest rate](../../a-split-in-spare-time.md), up to 6% of small writes were refused, and in one run of three 0.6% of searches. At nine tenths, a fifth of the searches were.

**Found by.** A model that read the journal.

**Cause.** Once searches wait, a coordinator runs only 16 writes at a time, and sheds those that keep exceeding that. A split makes each take longer.
It also takes capacity from searches, since each write is stored twice and there are more shards afterwards.

**Fix for writes.** During a split, a small write that has waited two latency goals is let in, and none is shed. We held a split open on three real nodes, and slowed their links by 70 ms.
Of 2,250 writes at 90 a second, 1,857 were refused before, and none is now. All searches were answered in both runs. The large benchmark has not been repeated.

**Attempt for searches.** We tried refusing none, in the admission model at nine tenths of the highest rate and with a fifth less capacity. Then 7% were answered in time, against 87% with refusals.
No admission rule can serve more than the cluster can, and pausing the split keeps the doubled writes. The few refusals at half of the highest rate remain untraced.

**Tests.** `small_writes_that_a_split_has_slowed_are_not_refused`, and `a_split_near_the_highest_rate_gets_no_search_refused`, which is expected to fail.

**Cost.** During a split, a flood of small writes can get about 500 a second through each coordinator, whatever that costs searches.
