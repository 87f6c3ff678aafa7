# A stray file hid a missing mount

**Found by** a model that read the cures a second time.

**How it showed.** With a marker such as `NOT_MOUNTED` in the mount point, `close` put a matter's only copy, unencrypted, into a new folder on the machine's own disk.

**Cause.** Only a folder without any file counted as a mount point without its mount.

**Fix.** Any folder does that has had an archive beneath it, and now has no archive, no node's data and at most 256 files. Without a bound, the look would read whole disks, and one deleted archive would stop every new one
in a home folder. A mount point with more files than that still passes. The mere doubt after an upgrade still needs an empty folder, or it would stop a first backup into `/var/backups`.

**Test.** `test_a_stray_file_hides_no_missing_mount`. It renames folders.

**Cost.** After the last archive in a small folder is deleted, a new one there needs `--new-archive`, as it did in an empty one.

**What followed.** A closing into a new archive now looks without a bound, but only in the nearest folder beneath which the log has had an archive. The doubt after an upgrade now allows for stray files too, so a first backup into `/var/backups` may need `--new-archive`.
A backup keeps its bound: a script that makes an archive in a home folder, uploads it and deletes it would else be refused every day. The test is `test_no_number_of_stray_files_hides_a_missing_mount`.
