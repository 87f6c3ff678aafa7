# C: a slow write was expired by its own parts

It was found in the fix for [a resent part](bug-c-traces-of-a-purge.md).

**How it showed.** On a shard that had had a purge, a write whose check always took over five seconds ended as `overloaded`.

**Cause.** Every overdue part of such a shard was expired at once, so the write's own parts expired it in every round. The test of slow writes had used another shard than the purge's.

**Fix.** A part that is stored again keeps its grace, unless a purge came after it. That had [a gap of its own](bug-c-part-that-was-expired-twice.md).

**Test.** `a_slow_write_to_a_shard_that_has_had_a_purge_is_not_expired_by_its_own_parts`.

**Cost.** Such a write is still stored twice, and [frequent purges](../memory-and-time/bug-e-slow-check-beside-purges.md) can still keep it out.
