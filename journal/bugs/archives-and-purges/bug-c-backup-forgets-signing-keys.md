# C: A backup deleted signing keys from an archive

**How it showed.** A force lost a rotation, and the collection had had no write since. Once the log's position had passed the archive's, a backup replaced the manifest, and receipts of the lost key no longer verified.
So did the backup of an old cluster, into an archive that its successor had continued.

**Found by** a tester of the operator's tools.

**Cause.** A backup compared only the numbers and the hash chain of the writes.

**Fix.** It also refuses if the archive has a signing key, an attribute or a key's retirement that the new seal lacks.

**Test.** `test_a_backup_replaces_no_manifest_that_has_what_the_cluster_has_lost`.

**Cost.** Such a cluster must back up into a new archive. Holds can't be compared, since they may be released: an archive follows the cluster in that.
