# One 403 let a revoked key through a promotion

**How it showed.** The store refused one read of the keys' file. The promotion took the archive to have none, and succeeded without the last revocations.

**Found by** a model that tested the archives against stores, network folders and disks.

**Cause.** Every 403 for a file of the root counted as absence, for the sake of policies that allow only one collection's folder.

**Fix.** A 403 is an error. A reader under such a policy sets `TIDELINE_WITHOUT_RENEWALS=true`. A writer must see the root, since the fence of a promotion is there.

**Test.** `test_a_refused_file_of_the_root_fails_a_backup`, `test_a_reader_who_may_see_only_one_folder_can_do_without_renewals`.

**Cost.** Such policies must be widened for backups.
