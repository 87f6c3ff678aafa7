# A purged Message-ID didn't count between load files and mailboxes

**How it showed.** A message that was purged from a volume came in from a mailbox, and the other way round.

**Found by** a model that tested privilege and purges.

**Cause.** Both the records and the purges were looked at only if they had ids of mail.

**Fix.** A `message_id` with an `@` counts under any id, with or without angle brackets. After a purge, each batch with such records asks the shards. A key that can't see all purges isn't checked for them, since it could load no volume at all; that stays open.

**Test.** `test_a_purged_message_id_counts_between_load_files_and_mailboxes`.
