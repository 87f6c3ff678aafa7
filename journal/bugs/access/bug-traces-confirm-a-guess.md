# An archive confirms a guess at a purged document of a scope, despite its salt

**Found by** a model that tested access.

**How it showed.** With only the archive, and a purged letter's wording, it found the letter's figure among a million in seconds.

**Cause.** An erased upsert keeps the digest of its fields for its scope's hash chain. The fields' salts come from the collection's secret, which the archive has, and from the upsert's digest, which stays.

**Open.** No cure was tried yet. The salts must come from the upsert's own salt, which a purge erases. Changing them for stored upserts would break issued receipts, so the change must begin at a position that `ScopeKeys` records.

**Test.** `test_an_archive_confirms_no_guess_at_a_purged_document_of_a_scope` is expected to fail.
