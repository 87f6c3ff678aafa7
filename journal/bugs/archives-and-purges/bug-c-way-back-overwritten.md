# C: a later backup closed the runbook's way back from an upgrade

**How it showed.** A collection had been made again. After an upgrade from `bcd56c1`, the next backup went to the same archive, and the old program's `restore` then
said ``unknown field `lost` ``.

**Cause.** An archive holds one manifest, which each backup replaces, and a seal of version 4 lists the snapshots that its collection lacks. The runbook said only "back up".

**Fix.** The runbook has the old program back up to a place that no later backup writes to, and goes back from there. The format stays, and formats.md now says
that an earlier program need not read it. Two cures of the format were rejected:

- A second seal without `lost` would be a validly signed claim that no snapshot is missing. Anyone could strip the full seal, and `verify` would believe the other.
- Keeping the old manifest and its files beside the new ones would keep purged text in the archive, or break at the first purge.

**Test.** `test_the_archive_from_before_an_upgrade_is_a_way_back_for_a_collection_that_was_made_again` takes the new steps. No code changed, so it passes on 0.4.0 too.

**Cost.** A second archive, which purges don't reach, for as long as the way back is wanted. Writes since the upgrade must be loaded again.
