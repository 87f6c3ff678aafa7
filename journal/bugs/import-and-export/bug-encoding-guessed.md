# Text was garbled by a guess at its encoding

**How it showed.** A Russian row past the first 512 KiB of a table was read as Windows-1252, and so was any text in Mac Roman. `--encoding utf-16le` turned a volume's UTF-8 texts into Chinese letters.

**Found by** a model that tested import and export.

**Cause.** A sample decided for the whole file, and a detector can't tell short texts in the Western code pages apart. A named encoding that isn't compatible with ASCII overruled UTF-8.

**Fix.** `import` guesses no more. A file is read by its byte order mark, or as UTF-8, or in the named encoding if it isn't UTF-8 and all of it fits. See [encodings](../../encodings.md).

**Test.** `test_an_older_encoding_must_be_named_however_late_it_shows`, `test_naming_utf16_leaves_the_files_in_utf8_alone` and `test_text_in_mac_roman_is_not_garbled`.

**Cost.** A file in Windows-1252 needs `--encoding windows-1252`. With that flag, a table is read once more whenever it is opened.
