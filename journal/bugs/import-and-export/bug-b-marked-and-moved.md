# B: A document that was marked and moved to another scope was exported

It was found in the fix of [B10](bug-b10-marked-since-the-search.md).

**How it showed.** A document that was marked and moved to another scope slipped through.

**Fix.** Its marks are looked for in each scope of the key.

**Test.** `test_an_export_of_a_scope_stops_at_a_document_that_was_marked_and_moved_out_of_it`.
