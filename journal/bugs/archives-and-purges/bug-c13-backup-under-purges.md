# C13: no backup ended while purges went on

**How it showed.** The backup gave up after 16 passes, and left the files of them all.

**Cause.** It began another pass after any purge, and each pass fetched again the files that purges had touched. That
took long enough for the next purge to come.

**Fix.** It takes a newer seal only if it has really copied an erasure whose purge it lacks, and then copies only the
writes since the last seal. Once the seal is settled it erases the touched files itself, without the cluster. A backup
that fails deletes the files that it added, if it holds the lock.

**Test.** `test_a_backup_ends_although_a_purge_follows_each_of_its_seals` and
`test_a_backup_that_fails_takes_its_files_back`.

**Cost.** The ids that were purged since the last backup are kept in memory. Many clients that each purge documents
within milliseconds of writing them could still use up the 64 seals. On S3 the files of a failed backup stay until the
next one.
