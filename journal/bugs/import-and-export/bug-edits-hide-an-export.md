# An edit of an export changed its untouched cells

**How it showed.** After a spreadsheet had saved a CSV export, `--replace` reduced its addresses and trimmed its texts, and `--create` added `rank` and `score`. Without those two columns, its guards against formulas were stored, and the id `-Xy1` made a second document. A column at the end of a load file had the same effect on addresses.

**Found by** two models that tested import and export.

**Cause.** Whether a file is an export was decided once, from its first bytes, which such edits change.

**Fix.** Any table that begins with `id` is read both ways. Where the readings of an id, a text or a keyword differ, and the document has the exported one, that one is taken. Columns after the texts are never an export's. A table that begins `rank,id,score` with nothing else to show what it is gets a refusal that names both flags. So does an id with a possible guard and no document, since that may have been purged.

**Tried.** A CSV file that was saved anew was read as an export throughout. Typed ids then kept their blanks, and new columns became keywords, so that was undone.

**Test.** `test_a_csv_that_a_spreadsheet_has_saved_changes_no_document` and the two tests after it.

**Cost.** One search for each 1,000 untidy rows of such a table, and a dry run for their texts. A table of the user's own that begins `rank,id,score` needs `--kind rank=integer` once.
