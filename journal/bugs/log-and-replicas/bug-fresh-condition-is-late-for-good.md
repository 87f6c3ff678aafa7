# A write that was conditional on a fresh read was late for good

**Found by** a model that checked a record of requests.

**How it showed.** After a replacing load that changed nothing, or a repeated purge of a scope, a write with `if_unchanged_since` and no `Tideline-Position` was refused however often its client read again.

**Cause.** Such a write is dated by its snapshot. Those requests take earlier writes back, and didn't move the snapshot, so no read gave a later date.

**Fix.** The entry that takes writes back counts as an empty write, and a load answers with that snapshot. So a restore of a later backup no longer dates a waiting write behind it, which let one lift a mark. A first cure made a second entry, and a kill between the two brought the bug back. Ignoring what was taken back after the last write would have let late writes through again.

**Test.** `test_a_write_on_a_fresh_read_is_not_late_for_a_request_that_changed_nothing`. `test_a_matter_leaves_every_disk_and_archive_and_the_others_still_verify` now expects the new snapshot from a repeated purge.

**Cost.** A load plans once more if any of its documents changes while it affirms.

**What is left.** If the very snapshot of a waiting write's condition is restored, that write can't be told from one on a fresh read, and may lift a mark: `test_a_late_conditional_write_lifts_no_mark_after_the_restore_of_its_snapshot`.
