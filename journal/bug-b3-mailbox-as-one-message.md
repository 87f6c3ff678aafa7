# B3: a mailbox was read as one message

**How it showed.** 500 messages in files such as `U.S. v. Lay` became 104 documents.

**Cause.** Only a file's name and folder decided whether it was a mailbox.

**Fix.** Any file that begins with `From ` and has a second envelope is a mailbox, unless it lies in a real maildir, or
that envelope is within the first message's parts. Its first message is also looked for under the id that the whole file
had, so an older import is not doubled. That id depends on every byte, so in case the mailbox has changed since, the
message is also searched for by its `source`, custodian and thread.

**Test.** `test_a_mailbox_is_split_whatever_its_name` in `tests/test_import_loses_nothing.py`, and
`test_a_mailbox_that_was_taken_for_one_message_and_has_grown_is_not_doubled` in `tests/test_import_again.py`.

**Cost.** Such a file is read up to three times.
