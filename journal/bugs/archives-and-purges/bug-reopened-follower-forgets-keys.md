# A follower that was opened again forgot its older idempotency keys

**Found by** the test of whole backups, before any release had the bug.

**How it showed.** A matter was closed, opened and written to at the first site. After a promotion, a write from before the closing that was sent again took effect again.

**Cause.** An opening gives a collection a new id, and makes the old one its ancestor. Since the cure of [doubled keys](bug-restore-doubles-the-keys.md), keys that an ancestor has are not restored again. But each later backup or renewal that a follower took traced its lineage anew, and so cleared its ancestors.

**Fix.** A collection that has been opened again keeps its ancestors, unless it is still being restored, when each backup sends all keys. A promotion takes the keys of writes that never arrived from the ancestors too.

**Test.** `test_every_path_ends_with_what_the_first_site_had`.

**Cost.** None measured: a follower keeps one more id for each opening.
