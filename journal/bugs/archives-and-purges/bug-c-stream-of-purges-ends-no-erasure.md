# C: While purges kept coming, no erasure ended

**How it showed.** A script purged seven ids a second from a shard of 40,000 documents. For as long as it ran, a drain didn't end, the first id's text stayed in `parts/`, and 634 files piled up.

**Found by** a tester of the operator's tools.

**Cause.** Each step took all saved purges, and began with the first file. The erasure counted as done only when a step found nothing to do. Moves, trims and merges wait for that.
And `parts/` was never swept until the log had once trimmed a shard's *last* purge, which a stream doesn't let it do.

**Fix.** A pass goes up to what was saved when it began. If more purges are waiting at its end, merges first get as much time as the pass took.
A part that may hold purged content calls for a sweep by itself, when it is let go.

**Test.** `an_erasure_ends_although_another_purge_is_saved_before_each_step` and `a_part_that_may_hold_purged_content_leaves_its_file_although_no_purge_has_been_trimmed`. The merges' share has no test of its own.

**Cost.** In such a stream a purge may wait for one pass and those merges, before its own pass begins. `erasing` speaks of the last purge, so it names the nodes until the stream ends.
