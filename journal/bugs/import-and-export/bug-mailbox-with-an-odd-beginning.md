# An MMDF mailbox became one document

**How it showed.** All messages of the mailbox were one document, under the first one's headers. So were those of any mailbox with a stray first line.

**Found by** a model that tested import and export.

**Cause.** Only a file that begins with `From ` was searched for further messages.

**Fix.** MMDF and Babyl are refused by name. So is any other file with a later envelope, unless it is an `.eml` or lies in a maildir, and begins with a header.

**Test.** `test_a_mailbox_with_an_odd_beginning_is_not_one_message`.
