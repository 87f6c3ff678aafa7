# A backup on another machine deleted a closed matter

**How it showed.** A backup into a network folder stalled while another machine closed the matter there. It then gave up, and deleted the closing's files after the replicas had gone. Without a stall, 3 of 37 closings lost their matter.

**Found by** a model that tested the archives against stores, network folders and disks.

**Cause.** A backup that held the folder's lock took every new file for its own. Linux keeps a lock on a folder on the client, so every machine got it.

**Fix.** A command deletes only files that were there before a record which it has added itself, and that this doesn't list. See [write-once records](../../write-once-records.md). Names in a folder have nonces too, and the lock only saves work.

**Test.** `test_a_backup_whose_lock_does_not_hold_deletes_nothing_of_a_closed_matter`, `test_a_closed_matter_opens_after_a_fault_at_any_request`.

**Cost.** A first backup that gives up leaves a record without a manifest. A mended file has a new name.
