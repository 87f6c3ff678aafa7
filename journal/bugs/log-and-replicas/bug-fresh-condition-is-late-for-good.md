# A write that was conditional on a fresh read was late for good

**Found by** a model that checked a record of requests.

**How it showed.** After a replacing load that changed nothing, or a repeated purge of a scope, a write with `if_unchanged_since` and no `Tideline-Position` was refused however often its client read again.

**Cause.** Such a write is dated by its snapshot. Those requests take earlier writes back, and didn't move the snapshot, so no read gave a later date.

**Fix.** An empty write follows an affirmation, and a purge that finds nothing. That also keeps a restore from dating a waiting write behind them, which let one lift a mark. Ignoring what was taken back after the last write would have let late writes through again.

**Test.** `test_a_write_on_a_fresh_read_is_not_late_for_a_request_that_changed_nothing`. `test_a_matter_leaves_every_disk_and_archive_and_the_others_still_verify` now expects the new snapshot from a repeated purge.

**Cost.** One more entry of the log for such a request.
