# B: A document that was marked and then deleted was exported

It was found in the fix of [B10](bug-b10-marked-since-the-search.md).

**Cause.** No search of the newest snapshot finds the marks of a deleted document.

**Fix.** The command found the last snapshot that had it, by halving. The console, where it is easy to search again, refuses
after any such deletion. The command has since come to judge [every version](bug-b-mark-between-two-deletions.md).

**Test.** `test_an_export_stops_at_a_document_that_was_marked_and_then_deleted` and
`test_nothing_is_exported_if_a_document_is_marked_and_then_deleted`.

**Cost.** Some searches for each write that deleted one. If they meet a snapshot that a purge has made unsearchable, or that
is closed to the key, the export fails and names `--ignore-later-marks`, even if nothing was marked.
