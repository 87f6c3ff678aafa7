# An honest backup was called untrusted after a restore elsewhere and a drop

**How it showed.** A collection was restored in a second cluster, backed up there, and dropped. With that cluster's next list, `verify` said "is not a trusted one" in two ways.

**Found by** a model that tested the archives.

**First cause, fixed.** The second cluster had earlier dropped a collection of the same name, whose snapshots overlapped the archive's. A restored collection leaves no history at its drop, so that older history was taken to refute the backup.
A dropped collection's history now only confirms. What it doesn't confirm is `undecided`, as it was in 0.7.0.

**Test.** `test_a_dropped_namesake_refutes_no_honest_backup`.

**Second cause, open.** The first cluster's keys came with the archive, and leave the list with the collection. They can't stay trusted: a drop is how an operator gets rid of a forgery that was restored by mistake,
and the log can't tell the two apart. [Keeping such a collection's seals](bug-c-honest-backup-after-a-drop.md) was tried and undone for that reason. The first cluster's list, or one from before the drop, verifies the backup.
`test_a_backup_of_another_cluster_verifies_after_its_restore_was_dropped` is expected to fail.

**What could be mended of it.** If a key that is in use sealed the archive, and named the receipt's key there, the verdict is now `undecided`
(`test_a_key_that_has_left_the_list_is_not_refuted_if_the_clusters_own_backup_names_it`). Otherwise the list and the archive show nothing that a stranger's forgery would lack.
