# C: two backups into one archive had no lock

**How it showed.** Both ran, and each could delete files that the other's manifest needed.

**Cause.** Nothing but a look at the manifest, some time before it was replaced, kept them apart.

**Fix.** In a folder, a backup locks the collection's folder. On S3 the manifest is replaced only if it is still the one
that was read. Everywhere, a backup checks that all its files are there before it commits, and deletes only files that
it listed before that.

**Test.** `test_a_backup_is_refused_while_another_writes_to_the_archive`. For S3,
`test_a_backup_to_s3_is_refused_if_another_has_just_replaced_the_manifest`.

**Cost.** A store that rejects conditional writes needs `AWS_CONDITIONAL_PUT=disabled`.
