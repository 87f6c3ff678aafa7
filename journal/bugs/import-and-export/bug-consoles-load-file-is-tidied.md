# The console's load file was tidied on import

**How it showed.** `Bob <Bob@firm.com>` came back as a bare address. An edited load file of `--no-text` was tidied whole too.

**Found by** a model that read the fix of [exports that import as other documents](bug-export-imports-as-other-documents.md).

**Cause.** Such a file has no ranks and no paths, so its bytes are those of anyone's load file.

**Fix.** [Its documents decide](bug-edits-hide-an-export.md) about each cell. In a collection that lacks them, an untidy cell is refused until `--cells` decides, if the file has its receipts or signed list beside it, or the console's heading: a byte order mark, `id` first, and `text` last unless there are no texts.

**What no import can know.** Anyone may write that heading, and their addresses must be tidied. So it leads to a refusal, and such a file of a vendor needs `--cells edited`.

**Tried.** The receipts were taken for a sign that the file is unedited. A column `Privileged` that a vendor had added then became a second attribute, so that was undone. A mark within the file, such as a heading without quotes, was not tried: the file goes to the other side's review tool.

**Test.** `test_the_consoles_load_file_is_known_by_its_documents_or_its_receipts`. For the file alone, `test_the_consoles_load_file_is_not_tidied`.
