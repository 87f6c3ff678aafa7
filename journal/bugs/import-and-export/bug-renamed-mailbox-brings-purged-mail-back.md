# A renamed mailbox brought purged mail back

**How it showed.** A message of `Inbox.mbox` was purged. The same mailbox was imported as `Old.mbox`, and the message was served again. Likewise after a folder had been renamed, or the message moved to another mailbox.

**Found by** a model that tested the fix of [changed mailboxes](bug-id-depends-on-neighbours.md).

**Cause.** An id is a hash of its file's name too, and only the present name was tried.

**Fix.** The message's former neighbours still have the old name in `source`. `import/purged.rs` finds such names by the Message-IDs of the input and in a sample of the collection, and asks for the ids that each new message would have had there. For a numbered id it tries the message's own number, and the free ones after that of the message before it. Only a matching hash keeps anything out, so new mail is never refused. A purged attachment stays out by itself. A deleted message does not count, since duplicates are often deleted.

**What no import can know.** If a mailbox was purged whole, no document has its name. The collection then has only hashes of a name that the input lacks, so that input can't be told from any new mailbox. The same holds for an `.eml` file that was itself renamed, and for a numbered id whose [unusual flags](bug-purged-mail-with-other-flags.md) have changed as well. The only safe answer would be to refuse all new mail after any purge.

**Tried, and undone.** The file's name was left out of the ids of mailboxes and `.eml` files. A mailbox that was purged whole then stayed out. But copies in two folders got one id, so the record of who had a message was lost, and 14 tests of mail failed that had passed.

**Test.** `test_a_renamed_mailbox_brings_no_purged_mail_back` and the four tests after it. `test_a_mailbox_that_was_purged_whole_stays_out_under_another_name` and `test_a_purged_file_of_one_message_stays_out_under_another_name` are expected to fail.

**Cost.** Once a collection has had a purge, each new message takes one more lookup of an id for each known mailbox or folder, up to 100 of them, and several hundred more if those have numbered ids. A key whose filter hides such a copy, purged or not, gets that message as a bad record.
