# A mount could go between a backup's check and its write

**Found by** the model that cured an earlier bug of mounts, by reading.

**How it showed.** The copy of keys and grants, or another small file, could be left beneath the mount point.

**Cause.** The root was looked for before each write.

**Fix.** A write makes its empty file or folder first, then looks for the root, and only then fills and renames the file. If the mount goes earlier, the look fails and the empty file is deleted. If it goes later, the renaming fails.

**Tests.** `no_kind_of_write_leaves_anything_beneath_a_mount_that_has_gone`

**Cost.** One read of the root's small record for each file that a command writes to a folder. Not timed.
