# A missing mount passed for a new archive after an upgrade or a restore

**Found by** a model that tested the archives.

**How it showed.** `close` put a matter's only copy, unencrypted, onto one machine's own disk. So it did under a link's other path, and in a new folder of the same mount.

**Cause.** The log knew only the spellings that this cluster had written to under version 8.

**Fix.** The log also notes what is restored or followed, the path without links, and up to seven folders around it. A command finds the highest folder around its archive that has no file and is no mount, and is refused
if an archive has been beneath that. Earlier releases recorded no location. So a cluster that they have backed up refuses such a folder if it was there before the command: always for a closing, and for a backup until it knows any archive.
To refuse every new location would have stopped scripts that begin an archive each day. To read `/etc/fstab` would have missed other ways of mounting. A backup into a second archive of 0.9.0 is still unguarded once.

**Tests.** `test_a_missing_mount_gets_no_plain_archive`, `test_a_new_archive_needs_no_flag_after_an_upgrade`. They rename folders. A real mount was tried by hand.

**Cost.** One more request for a restore, and an entry of the log for each new folder. A script that deletes every archive in a folder and then begins another there needs `--new-archive`.

**What failed.** To keep the doubt for every backup did guard the second archive. But it refused every folder that a script or an operator had just made, for good, which failed `test_a_new_archive_needs_no_flag_after_an_upgrade`. The two leave the same files.
