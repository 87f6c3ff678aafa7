# One user's 600 searches or batches got the others refused

**How it showed.** On 33 machines, 16% of the others' searches missed beside 600 batches. On 36 nodes that shared their cores, up to 53% did beside 600 deep searches.

**Found by.** A model that tested peak traffic, and a run on separate machines.

**Cause.** Only turns are shared fairly, and neither a user's searches nor all batches together had a limit of their own.

**Fix.** [Both have one](../../floods.md), and a coordinator's refusals are delayed as others are.

**Test.** `one_users_600_searches_or_batches_make_next_to_none_of_the_others_miss_in_a_large_cluster`.

**Cost.** The flood gets up to a quarter less, and a lone batch in a large cluster begins more slowly.
