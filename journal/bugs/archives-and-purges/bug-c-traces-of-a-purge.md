# C: purged content stayed in a resent part

**How it showed.** A small write that was sent again after the purge of its document, or a patch that the purge got
refused, lay in the log of parts for up to three minutes.

**Cause.** Only a part that was older than a purge was expired as soon as it was overdue.

**Fix.** That now holds for every part of a shard that has had a purge. It also expires the slow writes in flight, so a
write that was expired is stored again with a later expiry, which the parts of quicker ones don't reach.

**Tests.** `a_write_that_is_sent_again_after_its_purge_leaves_the_disks_at_once` and
`a_slow_write_gets_through_although_repeated_writes_keep_being_expired`.

**Cost.** Beside such parts, a write that takes over five seconds may be stored twice. `erasing` still doesn't wait for
the few seconds in which a part is overdue.

The fix let [a slow write be expired by its own parts](bug-c-write-expired-by-its-own-parts.md). Purged vectors also stayed in [a shard's basis](bug-c-basis-after-a-purge.md).
