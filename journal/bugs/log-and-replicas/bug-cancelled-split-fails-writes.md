# A cancelled split made the writes in flight fail

**How it showed.** In a recorded run with 77 splits and no fault, 14 writes took 3 to 6.5 s, beside a median of 0.23 s. Each of them spanned a cancellation.
None was seen to fail, because its client had hung up first, or it went through in the end. A patient client got `overloaded`, with the false cause that other writes kept moving its documents between scopes.

**Cause.** The commit still had parts for the children. `keeps_homes` is never certain about a shard that doesn't exist, so the log refused the write's links for the scopes' hash chains.
The coordinator worked out the links 32 times, but never cut the write again. Only collections with `cluster_by` were affected, and nothing was lost.
The first guess was wrong: that a commit note waited for a part which had been deleted. That wait ends after 2.5 s.

**Fix.** Before it works the links out again, the coordinator checks that the parts still fit the collection, and otherwise begins another round.
Letting the log pass over missing shards would spare that round, but it changes a rule on which the chains' truth rests, for a rare event.

**Test.** `test_a_cancelled_split_makes_no_write_fail`, which fails without the fix.

**Cost.** Such a write is stored a second time.
