# D: A key reopened an old snapshot by writing the id again

It was found in the fix of [D2](bug-d2-hidden-at-old-snapshots.md).

**How it showed.** A document was marked by an upsert and deleted. The key then wrote a document of that id itself, and read
the privileged text at the old snapshot. A redaction did the same for a document that had been imported twice.

**Cause.** Only the last version was judged.

**Fix.** Any later version outside the key's filter closes the snapshot.

**Test.** `a_snapshot_is_refused_only_after_changes_that_hide_one_of_its_documents`.
