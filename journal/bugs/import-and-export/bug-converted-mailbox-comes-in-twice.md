# A mailbox that was converted again came in twice

**How it showed.** Other MIME boundaries, or one rewritten header, doubled a mailbox without its marks and with its purged mail. 0.8.0 had refused that.

**Found by** a model that tested the clients.

**Cause.** A stored message of the same file and Message-ID counted only if it had the same stem, and a purge left nothing but the stem.

**Fix.** Such a message is a bad record again, and so is one whose Message-ID was deleted from that file. [The load keeps purged mail out](../../the-load-keeps-purged-mail-out.md) by its Message-ID.

**Test.** `test_no_form_of_purged_mail_returns`, `test_a_deleted_message_stays_out_of_every_form_of_its_file`.

**Cost.** One more question about deletions for each 1,000 new messages.
