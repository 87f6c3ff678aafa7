# A mark within metadata did not stop an export

**How it showed.** A document with `folder=Legal` was exported and disclosed unasked, although `tags=legal` stopped both.

**Found by** the model that fixed [marks in other words](bug-marks-in-other-words.md).

**Cause.** The rules knew that a folder, a group or a type can hold a mark, but still judged those by the list of words.

**Fix.** Their values are *unknown* too, by one more rule in `vocabulary.json`. The lists now say what is harmless, so a gap in them costs a refusal and no document. They have the names that programs fill, such as `File Type` and `Group Identifier`, and values such as `Inbox` and `Email`. Subjects, people and paths of files are not judged: they say what a document is, as its text does, and every export would need a flag for each.

**Test.** `test_an_export_stops_at_an_unknown_mark_within_metadata`, the cases `folder` and `doc_type` of the three tests before it, and `test_what_programs_file_a_document_under_stops_no_export`.

**Cost.** An export of documents in other folders, or of other types, needs `--not-privileged NAME`.
