# D: A key learned an id's hidden past by writing it

It was found in the fix of [a mark between two deletions](../import-and-export/bug-b-mark-between-two-deletions.md).

**How it showed.** A key with a filter or scopes wrote a document under an id, and asked for its versions. It was told when documents of that id had been written,
deleted and purged in other matters. A key that only reads could tell which of its documents had had a hidden version.

**Cause.** Only the newest version was judged, as [once before](bug-d-hidden-version-in-between.md).

**Fix.** The list ends at the newest version that is hidden or purged. Such a version also closes the export's snapshot to the key, so the command and the console search
that once more after they have asked for the versions.

**Tests.** `test_a_key_learns_only_that_an_id_with_a_hidden_past_is_taken`. `test_an_export_says_so_if_a_document_is_replaced_out_of_its_keys_sight_at_its_end` keeps the export's refusal,
and `test_nothing_is_exported_if_a_document_is_replaced_out_of_the_keys_sight_at_the_end` the console's.

**Cost.** For such a key the node fetches each version that it lists, and not only the last. A hidden version takes one fetch too, so time can still tell it from none.
