# A purged document's number was taken for its family's

**How it showed.** Documents and families were numbered apart. A purge by 0.9.0 freed its true family, and any purge stopped the family that had the document's number.

**Found by** a model that tested [the one judge](../../one-judge.md).

**Cause.** A family with the name of an id was proof that the document had been in it.

**Fix.** A bare number proves nothing, so such an old purge needs `--unrelated`. A new one doesn't stop the family with its number if it surely had a family of its own. Hashes don't name their attributes, so that stays open for a document that lacked one of the hashed attributes.

**Test.** `test_a_purge_by_the_previous_release_frees_no_family_because_another_has_its_number` in `tests/test_exports_after_changes.py`.

**Cost.** Collections that do name families after numeric ids need `--unrelated` for their old purges.
