# F: `erasing` left out a replica that still had the purged parts

**How it showed.** Of two replicas one was full. `erasing` named only that one, while the purged text was in the other's `parts` too.

**Cause.** A replica that had reported the purge was named only if a majority had, although the parts stay in the queue until then as well.

**Fix.** Every holder of a shard is named until its last purge is trimmed.

**Test.** `one_of_two_replicas_erases_a_purge_although_the_other_is_full`.

**Cost.** The log doesn't learn that a replica has [cleared its own parts](bug-f-purge-beside-a-full-fellow.md), so it is named for longer than it has the text.
