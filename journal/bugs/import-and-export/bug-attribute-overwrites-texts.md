# An export without texts overwrote them with an attribute

**How it showed.** Importing an export of `--no-text` with `--replace` put the attribute `ocr_text` into the texts.

**Found by** a model that tested import and export.

**Cause.** The text's column was chosen among all usual names, even in an export.

**Fix.** In an export only `text` and `text_path` count. In other tables, a column with the exact name of an attribute is not chosen.

**Test.** `test_an_export_without_texts_overwrites_no_text`.

**Cost.** A table whose texts are in such a column is refused until `--text-field` names it.
