# A closing trusted files that were never synced

**How it showed.** A closed matter was moved by copying its folder and closing it there. After a loss of power, 11 of its 12 files were empty.

**Found by** a model that tested the archives against stores, network folders and disks.

**Cause.** `close` synced only what it had written itself.

**Fix.** Reading back first syncs every listed file, the record, and each folder on the way to them. A second site's closing does so too.

**Test.** `test_a_matter_that_was_moved_to_a_copy_outlasts_a_loss_of_power`.

**Cost.** One `fsync` for each file and folder, most of which are clean.
