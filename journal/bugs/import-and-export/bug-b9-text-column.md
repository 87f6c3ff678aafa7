# B9: the column of texts was not found

**How it showed.** With `Full Text` or `OCR_PATH`, every document was empty.

**Cause.** Punctuation was made uniform, but its presence still counted. A file with no such column was accepted.

**Fix.** Names now also match without their punctuation, after the matches that held before. A load file with no column
of texts needs `--no-text`.

**Test.** `test_the_column_of_texts_is_found_whatever_its_punctuation` and the test after it in
`tests/test_import_loses_nothing.py`.

**Cost.** A script that imports a load file without texts needs the new flag.
