# A user's `manifest.json` stopped backups and restores

**How it showed.** With `2027-production/manifest.json` beside the collections, a new collection wasn't backed up, `check-archive` said "not sound", and `restore` restored nothing.

**Found by** a model that tested the operator's tools.

**Cause.** Any folder with a file of that name counted as a collection.

**Fix.** The folder must also have a file that backups write. An empty collection has none, so a manifest counts too if it has one of two fields of ours, or has been emptied.

**Test.** `test_a_users_own_manifest_is_no_collection`.

**Cost.** One more listing for each collection. An empty collection whose manifest has lost both fields is noticed only if it is named.
