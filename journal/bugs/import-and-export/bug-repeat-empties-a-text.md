# The same JSONL file again emptied a text

**How it showed.** A record with an empty `text` got its `ocr_text` at first. A repeat with `--replace` emptied it.

**Found by** a model that tested import and export.

**Cause.** That field counted only until the collection had an attribute of its name.

**Fix.** It fills an empty text either way, as in a table.

**Test.** `test_the_same_jsonl_again_erases_no_text`.

**Cost.** Such a record no longer gets the attribute, unless `--rename` names the field.
