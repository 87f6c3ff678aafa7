# D: A confined key overwrote a document that was deleted, and then written hidden

**How it showed.** A key for one matter sent a large write beside a load of another. Meanwhile one of its documents was deleted, and written again in that other matter. In 4 of 25 tries the key's write replaced it.

**Found by** a tester of the core.

**Cause.** A repeated check looks only at what the last one saw. It moved that snapshot on, and kept the first list of absent documents. One that was deleted in between was then in neither.

**Fix.** Every repeated check starts from the full one.

**Test.** `a_repeated_check_misses_no_document_that_was_deleted_and_then_written_hidden`.

**Cost.** A repeated check looks at all changes since the full one.

**Since version 5** writes to other documents cause no repeated check, so this shortcut is gone: see [conditional writes](../../conditional-writes.md).
