# A backup advised deleting another matter's manifest

**How it showed.** By reading: on a share that ignores case, `Acme` and `acme` have one folder. The second one's backup was refused, with the advice to delete the manifest.

**Found by** a model that tested the archives against stores, network folders and disks.

**Cause.** That advice came with every manifest that could not be used.

**Fix.** A sound manifest of another collection has its own refusal, which names the cause.

**Test.** `test_nobody_is_told_to_delete_a_namesakes_backup_on_a_store_that_ignores_case`.

**Cost.** None. The two still need separate archives.
