# Purged mail of 0.7.0 came back with other flags

**How it showed.** A message had been imported with a numbered id, and purged. A repeated import added it again if unusual flags of it had changed, or if it had moved behind more than five new messages.

**Found by** the model that fixed [ids that depend on neighbours](bug-id-depends-on-neighbours.md).

**Cause.** A purge leaves only the id, which is a hash of bytes that no longer exist. No search among likely flags and numbers can be complete, and a message that it missed passed for new.

**Fix.** An unknown message is a bad record if its mailbox or maildir has numbered ids and the collection has had a purge. Likewise if a document with its Message-ID was deleted. `--new-mail` lets such messages in, while those that are recognized as removed still stay out.

**What no import can know.** If every message of a mailbox was purged and has changed, the collection holds nothing that ties it to the input. It is then in the same state as before any new mailbox, and the mail counts as another copy.

**Test.** `test_a_message_is_known_whatever_its_flags_were` and the four tests after it. `test_a_mailbox_that_was_purged_whole_stays_out_whatever_its_flags_were` is expected to fail: a refusal there would also fail `test_another_mailbox_is_new_after_a_purge`.

**Cost.** A mailbox of 0.7.0 that has grown needs the flag after any purge.
