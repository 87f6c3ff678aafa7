# C: Purged content stayed in a part that had been expired twice

**How it showed.** A write was expired twice, stored a third time and abandoned. Its document was then written and purged.
`erasing` emptied, but the part stayed for its whole grace, up to three minutes.

**Cause.** Whether a purge came after the part was reckoned from the part's expiry, as if it had been put off only once.

**Fix.** A node notes how far the log had got when it stored the part. Any later purge ends the grace.

**Test.** `a_part_that_is_abandoned_after_two_expiries_leaves_the_disks_with_the_purge`.

**Cost.** Eight bytes of memory for each part.
