# B: An export missed the mark of a document that looked unchanged

**How it showed.** A marked document was deleted and written again with its old text, or redacted and restored, or just written again. The command and the console exported it.
So did the command if it was marked only with a second text, or redacted and exported with `--no-text`.

**Cause.** Both compared only the ids and texts of two snapshots, and took it that nothing had happened in between if those agreed.

**Fix.** The command judges [every version](bug-b-mark-between-two-deletions.md) in between. The console refuses if there has been any other.

**Tests.** `test_an_export_stops_at_a_mark_on_any_later_version`, `test_an_export_without_texts_stops_at_a_document_that_was_marked_and_replaced` and
`test_nothing_is_exported_if_a_marked_document_is_deleted_and_written_again`.

**Cost.** Only a patch takes a mark back. If an upsert does, an export of an earlier snapshot needs `--ignore-later-marks`.
