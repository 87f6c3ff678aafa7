# F: With two replicas, a full one keeps purged text on the other

**How it showed.** It was found by reading, beside [the same delay with three](bug-f-peers-keep-purged-parts.md), and then staged.

**Cause.** A write is trimmed only when a majority report it, and a replica reports a purge only once it has erased it. Of two replicas, that means both.

**Not fixed.** No cure was tried, because no existing command can trim here. If the full replica has not saved the purge, trimming would leave the writes before it on one
disk alone. If it has saved it and only can't erase, a report that told the two apart would do, and that needs a new cluster version.

**Test.** `one_of_two_replicas_erases_a_purge_although_the_other_is_full` is expected to fail.
