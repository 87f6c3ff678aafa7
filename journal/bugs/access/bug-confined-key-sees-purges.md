# A confined key saw when other matters were purged

**How it showed.** A key for one scope read `last_purge` and `erasing` of the whole collection.

**Found by** a model that tested the clients.

**Cause.** Only the holds were left out of its description.

**Fix.** For a caller with a filter or scopes, `erasing` is empty, and after any purge `last_purge` is the newest write's number. That is still a number that no purge is above. It stays 0 until the first purge, because `import` goes by that to keep purged mail out. Always giving 0 would bring such mail back, and never giving it would put every new message in doubt.

**Test.** `test_a_scoped_key_is_not_told_when_another_matter_is_purged`

**Cost.** Watching an erasure takes a key without a filter or scopes.
