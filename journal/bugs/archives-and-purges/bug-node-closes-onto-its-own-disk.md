# A node without its mount closed a matter onto its own disk

**How it showed.** The node made the folder beneath the mount point, and answered `closed`. The next backup succeeded, and said that this very archive alone had the last writes.

**Found by** a model that tested the archives against stores, network folders and disks.

**Cause.** An archive was only a path, and a missing one was made.

**Fix.** The root has an id, and the log remembers those of each location. Another archive or none is refused without `--new-archive`. Before a closing, every live node that may use the folder must see the same id, which also covers a location's first use. A backup fails if a closed matter's own archive is behind.

**Test.** `test_a_location_without_its_archive_is_refused_until_that_is_called_new`, `test_no_matter_is_closed_into_a_folder_that_only_one_node_sees`, `test_a_backup_fails_if_a_closed_matters_own_archive_has_gone_back`.

**Cost.** Whoever empties a location, or uses another disk there, gives the flag once. One node without its mount stops all closings into that folder.
