# Disks that took turns could not record a closing

**How it showed.** After a matter was closed onto one disk, every backup onto the other failed, and a restore of that gave the matter open, outdated and without its hold.

**Found by** a model that tested the operator's tools.

**Cause.** The log had only the location that a matter was closed into, so the other disk passed for its archive, having lost writes.

**Fix.** The log keeps the archive's id too. Without one, as for a closing by 0.9.0, the location counts only while it has had a single id. A change of holds is archived only by a disk that has all the writes.

**Test.** `test_disks_that_take_turns_record_a_closing`.

**Cost.** 32 bytes for each closed matter. Once an emptied location has been called new, backups there no longer fail for the matters that were closed into the old archive.
