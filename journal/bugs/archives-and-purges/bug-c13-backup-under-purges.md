# C13: no backup ended while purges went on

**How it showed.** The backup gave up after 16 passes, and left the files of them all. After a first fix, a model that read the journal found that a slow backup still
used up its 64 seals, beside a client that purged each document soon after writing it.

**Cause.** It began another pass after any purge, and each pass fetched again the files that purges had touched. That
took long enough for the next purge to come. And an archive must have the purge for each of its erasures. If every seal has a document that is purged before it is read, no seal will do.

**Fix.** It takes a newer seal only if it has really copied an erasure whose purge it lacks, and then copies only the
writes since the last seal. Once the seal is settled it erases the touched files itself, without the cluster. A backup
that fails deletes the files that it added, if it holds the lock.

After six seals it has all nodes put off the collection's purges, copies the newest writes, seals, copies the rest, and lets the purges go on.
That is kept in the nodes' memory and not in the log, since a node that misses it costs only another seal. A legal hold would refuse the purges, and outlast a killed backup.

A purge that has waited for ten seconds goes on. A backup that always needs longer from its seal to its last page therefore still gave up, as a slow relay showed.
So from the next seal on it renews its request every two seconds, and a purge that has waited as long is refused as `overloaded`. No cure lets both go on: the backup must read a document before it is erased.

**Test.** `test_a_backup_ends_although_a_purge_follows_each_of_its_seals`, `test_a_backup_that_fails_takes_its_files_back`,
`test_a_backup_ends_although_it_never_catches_up_within_the_time_that_a_purge_waits`,
`test_a_backup_ends_although_the_last_write_before_each_seal_is_purged_after_it` and `test_a_slow_backup_ends_beside_a_client_that_purges_each_document_after_the_next`.

**Cost.** The ids that were purged since the last backup are kept in memory. A purge can wait for such a backup, for at most ten seconds, and may then have to be sent again until the backup has caught up.
A killed backup holds purges up for ten seconds more. On S3 the files of a failed backup stay until the next one.
