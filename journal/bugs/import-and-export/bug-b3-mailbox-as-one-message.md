# B3: a mailbox was read as one message

**How it showed.** 500 messages in files such as `U.S. v. Lay` became 104 documents.

**Cause.** Only a file's name and folder decided whether it was a mailbox.

**Fix.** Any file that begins with `From ` and has a second envelope is a mailbox, unless it lies in a real maildir, or
that envelope is within the first message's parts. Its first message is also looked for under the id that the whole file
had, so an older import is not doubled.

**Test.** `test_a_mailbox_is_split_whatever_its_name` in `tests/test_import_loses_nothing.py`.

**Cost.** Such a file is read up to three times.
