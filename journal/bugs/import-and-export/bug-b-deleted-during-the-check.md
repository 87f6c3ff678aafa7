# B: A marked document that was deleted during the check was exported

It was found in the fix of [B10](bug-b10-marked-since-the-search.md).

**How it showed.** A marked document that was deleted during the check slipped through.

**Fix.** The marks are also listed at the snapshot at which the check began.

**Test.** `test_an_export_stops_at_a_marked_document_that_is_deleted_during_its_check`.
