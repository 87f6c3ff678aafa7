# E: A write with a slow check is refused beside frequent purges

**How it shows.** A write's check took ten seconds, and another document of its shard was purged every three. The write ended as `overloaded`. Nothing is lost.

**Cause.** Once a purge has left the shard's queue, the log no longer knows which documents it named, so it refuses every commit that was checked before it.
The purges also expire the write's parts. It happens with and without [the rule for parts that were expired twice](../archives-and-purges/bug-c-part-that-was-expired-twice.md).

**What was tried.** The last round relied on the check of the round before, so that its parts had no time to expire. The log refused that check as overtaken.
A cure needs the state to remember the ids of recent purges, which is a new rule.

**Fix.** Version 5 has that rule, so the last round now does rely on the check before: see [conditional writes](../../conditional-writes.md).

**Test.** `a_slow_write_gets_through_beside_frequent_purges`.
