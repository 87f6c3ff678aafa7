# A key with a filter loaded a purged message from a load file

**How it showed.** The record had a new id and the purged Message-ID.

**Found by** the model that cured the import.

**Cause.** The check was skipped for such keys, so that they couldn't ask what had been purged.

**Fix.** A record with a Message-ID counts as mail. So after any purge it is refused to a key that can't see all the purges that count.

**Test.** `test_a_load_file_brings_no_purged_message_id_back_by_any_key`.

**Cost.** After a purge, volumes of mail need a key without a filter, as mailboxes do.
