# `backup --recipient` left dropped collections readable

**How it showed.** The command said "encrypted" and succeeded, while a collection that only the archive had stayed plain, or under the old key.

**Found by** a model that tested the archives.

**Cause.** It looked only at the cluster's collections. Likewise, a plain collection stayed plain in later backups if an encryption had been interrupted before it.

**Fix.** The command now ends by reading every manifest. It fails if any collection is not encrypted for the recipients, and says how to cure that. It can't convert one itself, since it has no secret key, and the cluster signs no new list of files for a retired key's seal. A backup of all collections gives a plain one the recipients of the others.

**Test.** `test_encrypting_an_archive_fails_until_its_dropped_collections_are_encrypted`, and the test after it.

**Cost.** Whoever wants a plain collection beside encrypted ones must back it up by name.
