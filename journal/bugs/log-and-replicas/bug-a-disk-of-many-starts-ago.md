# A: A disk from more than 64 starts ago kept purged content

**How it showed.** A node was given back a disk from 70 of its starts earlier. It set the replicas aside as unexplained, with
documents that had been purged since, and `erasing` named it until an operator deleted them.

**Cause.** The disk recognised its log only by the nonce of its last start, and the cluster state keeps 64 of those.

**Fix.** `data/followed` also records the reign at its position. A log that was in the same reign there holds the same commands,
the registration included, with [one exception](bug-a-reign-without-the-registration.md).

**What it can't see.** The state keeps 1,024 reigns. A disk that is older than both limits, or that 0.3.0 wrote more than 64 starts ago, looks
just like one of a history that the log has lost. It is still kept and reported, since deleting it might destroy the last copy of a write.

**Test.** `a_disk_from_very_many_starts_ago_still_gives_up_what_was_purged`.

**Cost.** One more field in the file, which earlier programs skip.
