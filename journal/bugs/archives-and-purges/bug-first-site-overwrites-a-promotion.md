# The first site overwrote a promotion in a network folder

**How it showed.** A stalled backup of the first site replaced the manifest of the promoted site. The archive was unsound, and refused that site's backups.

**Found by** a model that tested the archives against stores, network folders and disks.

**Cause.** Only the folder's lock stood between comparing the manifest and renaming over it, and two sites never share a machine.

**Fix.** A backup adds the next of the [write-once records](../../write-once-records.md), which fails if any other has come since it read the last.

**Test.** `the_newest_record_descends_from_every_one_that_was_relied_on`, `of_two_writers_that_have_read_the_same_record_exactly_one_succeeds`.

**Cost.** That of the records.
