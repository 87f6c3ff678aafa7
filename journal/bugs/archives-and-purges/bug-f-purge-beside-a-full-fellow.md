# F: With two replicas, a full one kept purged text on the other

**How it showed.** It was found by reading, beside [the same delay with three](bug-f-peers-keep-purged-parts.md), and then staged. The text stayed in the healthy
replica's `parts` for as long as its fellow was full.

**Cause.** A write is trimmed only when a majority report it, and a replica reports a purge only once it has erased it. Of two replicas, that means both.

**Fix.** Nothing is trimmed, since that would leave the writes on one disk alone. Instead a serving replica whose own checkpoint has the purge deletes its own parts up to
it, when it would otherwise have sent `TrimPurged`. It still counts as a copy of those writes, and the full replica keeps its parts. No command or rule is new.

**Tests.** `one_of_two_replicas_erases_a_purge_although_the_other_is_full` and `either_of_two_replicas_may_lose_its_disk_after_one_has_erased_a_purge_alone`.

**Cost.** A fellow that lacks one of those parts needs a copy, where a replay used to do.
