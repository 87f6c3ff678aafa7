# A purged attachment came back under another number

**How it showed.** Another custodian's copy had one more attachment in front. That one was refused, and the purged one went in.

**Found by** a model that tested privilege and purges.

**Cause.** Attachments of other forms of a message were compared by their numbers.

**Fix.** The purge of one counts for all attachments of another form, but for those whose digests the stored family still has. That costs one search for each batch with such a message. It stays open if the stored message has been slip-sheeted, deleted or moved, or the copy lies in a forward: an attachment's purge leaves no hash of its message's Message-ID, and only live messages can be searched.

**Test.** `test_a_purged_attachment_stays_out_whatever_became_of_its_message`.
