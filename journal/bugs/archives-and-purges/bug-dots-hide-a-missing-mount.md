# A path with `..` hid a missing mount

**Found by** a model that tested the archives.

**How it showed.** `close` wrote a plain archive into an empty mount point, although the cluster knew an encrypted one there.

**Cause.** The log knows a location by its spelling.

**Cure.** An archive's address has each `..` resolved. Later links stay, since their targets may go with the mount. [Other paths](bug-missing-mount-after-a-restore.md) were cured later.

**Tests.** `test_a_missing_mount_gets_no_plain_archive`

**Cost.** None for other paths.
