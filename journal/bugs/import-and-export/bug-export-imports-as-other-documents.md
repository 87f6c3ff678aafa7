# An export imported as other documents

**How it showed.** Ids, texts and keywords of an exported CSV kept the apostrophe that guards against formulas. `rank` and `score` became attributes, and a text such as `see notes/a.txt` was a bad record.

**Found by** a model that tested import and export.

**Cause.** An exported table was read like any other, whose cells are tidied.

**Fix.** `read/exports.rs` knows an export by its beginning. Its guards are taken off, its strings are taken as they stand, and the search's own columns are left out.

**Test.** `test_an_export_imports_as_the_same_documents`, with random records in each format.

**Cost.** A table still can't tell an empty keyword from none.
