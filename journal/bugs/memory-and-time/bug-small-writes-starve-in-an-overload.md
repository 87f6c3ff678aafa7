# Small writes starved in an overload of searches

**How it showed.** On 33 machines at 1.1 times the highest rate, the p99 of small writes was 7 to 8 s. Of 3,000, 39 had no answer in 10 s, and 222 in a later build.

**Found by.** A run on separate machines.

**Cause.** One account sent all 100 writes a second, beside 6,000 searching users. With a thousand users waiting, a fair share is a few milliseconds a second,
so that account was always ahead of it. Its turns ran only when nobody else wanted one.

The rise to 222 was first blamed on `0b4dd75b`, which changed admission. The slow-request logs point to an earlier commit:

| build | slow writes logged | of these, over 1 s outside their rounds | about 1 s or more in `queue`, with no round at all |
|---|---|---|---|
| before both, in the overload | 83 | 3 | 0 |
| with `ff6db092` and without `0b4dd75b`, in the search for the highest rate and a split | 2,467 | 1,432 | 364 |
| with both, in the overload | 369 | 238 | 63 |

Since `ff6db092`, a write whose check is overtaken three times reserves its ids. While any reservation stands, every write to the collection takes a turn on its coordinator
to compare ids. That is the only new turn on a write's path, and it starved like the others. This last step was read from the code, and no run has isolated it.

**Fix.** [A reserve for small writes](../../reserve-for-small-writes.md) in the queues of turns and of disk reads.

**Test.** `one_users_small_writes_are_served_in_an_overload_of_searches`, and `a_flood_of_small_writes_takes_an_eighth_of_the_time_and_holds_up_no_other_users_writes`.

**Cost.** A flood of small writes can take an eighth of a node's turns beyond its fair share. A write's rounds carry one more field.
