# F: `verify` accepts changes to an archive's idempotency keys

**How it shows.** The file `idempotency-keys` is replaced or deleted, and `verify` still passes. No verdict or answer is wrong. But after a restore, a write that is sent again with its key may be applied again, or not at all.

**Found by** reading, after [the check of the promises](bug-f-unsigned-parts-of-a-manifest.md) had altered the manifest (P49).

**Cause.** The keys are fetched after the seal is made, so neither it nor its cover can sign them.

**Fix.** A digest in the manifest alone would have refused an intact archive after an interrupted backup, since the file was replaced just before the manifest. So the file is named by its digest,
and [the seal is signed again](../../signed-archives.md) after the keys.

**Test.** `test_a_change_to_the_idempotency_keys_of_an_archive_is_not_verified`.
