# A load file's encoding garbled its text files

**How it showed.** A DAT file in Windows-1252 needs `--encoding`. With that flag, its texts in unmarked UTF-16 or in cut-off UTF-8 were read as Windows-1252, and no term hit them.

**Found by** a model that tested the fix of [guessed encodings](bug-encoding-guessed.md).

**Cause.** One flag spoke for two kinds of file, and it turned off the check for zero bytes. Any bytes are valid Windows-1252.

**Fix.** `--text-encoding` names the texts' own encoding. Without it, a text is a bad record if it has zero bytes, or is UTF-8 but for its last letter or a minority of bytes. These signs only refuse a file, and never choose its decoder.

**Test.** `test_the_encoding_that_a_load_file_needs_garbles_no_unicode_text` and `test_texts_have_the_encoding_of_their_load_file_unless_they_get_their_own`.

**Cost.** Texts in an older encoding with stray zero bytes need the new flag. UTF-8 that is cut within its only letter beyond ASCII has the bytes of a word such as `José`, so that letter is still read in the named encoding.
