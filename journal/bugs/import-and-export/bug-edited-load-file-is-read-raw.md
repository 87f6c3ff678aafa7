# An address that was typed into an export was not withheld

**How it showed.** A vendor put `Bob <bob@firm.com>` into an exported table. After `import --replace`, `--withhold to=bob@firm.com` missed the document. The tags `Hot; Counsel` kept their blank.

**Found by** a model that tested import and export.

**Cause.** An export is known by its beginning, which an edit leaves alone, and its cells were taken as they stood.

**Tried.** A blank after a list's separator was taken for a sign of an edit, which covered only some. Reducing every address changed stored values of that form.

**Fix.** Nothing is guessed from a cell's look. The signed list has the digest of an unedited file. In any other, `import/edits.rs` compares each untidy cell with its document: an equal one was exported, and another was typed. Without a document the cell is refused, until `--cells` decides.

**Test.** `tests/test_import_edited_exports.py`.

**Cost.** An export with untidy keywords needs its signed list or the flag, to go into a new collection. A table with a signed list is read once more.
