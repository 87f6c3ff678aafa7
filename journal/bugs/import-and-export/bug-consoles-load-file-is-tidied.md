# The console's load file was tidied on import

**How it showed.** `Bob <Bob@firm.com>` came back as a bare address, and the text `see notes/a.txt` was taken for a path. A load file of `--no-text` was tidied too.

**Found by** a model that read the fix of [exports that import as other documents](bug-export-imports-as-other-documents.md).

**Cause.** Such a file has no ranks and no paths, so its bytes are those of anyone's load file.

**Fix, in part.** A signed list with the file's digest shows that it is an export, and so does `--cells exported`.

**Tried.** The console saves no such list, so its receipts were taken for the sign. But they don't show that the file is unedited. A column `Privileged` that a vendor had added then became a second attribute, and paths were stored as texts. That was worse, and was undone. Without the flag, the test of the console is expected to fail.

**Test.** `test_the_consoles_load_file_is_not_tidied` and `test_a_load_file_without_texts_comes_back_as_it_was`.
