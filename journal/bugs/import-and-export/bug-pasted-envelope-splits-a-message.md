# Mail that is pasted with its envelope splits a plain message

**How it shows.** A mailbox's writer doesn't escape `From `, and a message without parts and without a length has raw mail pasted into it. It becomes two documents. No word is lost.

**Found by** a model that read the journal for open bugs.

**No cure exists.** Take any ordinary mailbox of two plain messages, A and B. Its bytes are A's envelope, A, an empty line, B's envelope and B. Now let one message be A, an empty line, and B pasted with its envelope. A writer that escapes nothing saves the same bytes. A reader has only those, so it treats both alike. If it keeps the second whole or refuses it, it does so with every mailbox of plain messages.

The cases in which the bytes differ are fixed: [open parts](bug-split-inside-an-attachment.md), [a length](bug-envelope-within-a-lone-length.md), and [an envelope after a colon](bug-b-mailbox-ends-in-a-colon.md).

**Test.** `test_mail_that_is_pasted_with_its_envelope_splits_no_plain_message` is expected to fail.
