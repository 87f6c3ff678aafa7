# B: A mailbox that was deleted as one document comes back once it has changed

**This is open.**

**How it shows.** An older version took a mailbox for one message, and that document was deleted. The file grows, and a repeat adds all its messages.

**Cause.** The document's id came from the bytes that the file had then. Its `source` would lead to it, but only at a snapshot before the deletion, and nothing tells which that is.

**What was considered.** A collection doesn't say whether it has had a deletion, as it does of a purge, so a refusal would hit every new mailbox with a dot in its name.
Trying the id of each beginning of the file would find only a file that has merely grown. No cure was built.

**Test.** `test_a_mailbox_that_was_deleted_as_one_document_stays_out_after_it_has_grown` is expected to fail.
