# A timer backed up in plain when its mount went

**How it showed.** `backup --every` began a new, unencrypted archive beneath the mount point, where no purge would reach it.

**Found by** a model that tested the archives against stores, network folders and disks.

**Cause.** An empty folder was taken for a new archive.

**Fix.** Each round compares the root's id with the log's, and with the one that the process found first. The root is read again before each collection's folder is made, and before each record.

**Test.** `test_a_timer_writes_nothing_while_its_mount_is_gone`, `test_a_mount_that_goes_during_a_closing_stops_it`.

**Cost.** One request to the cluster and two to the store in each round.
