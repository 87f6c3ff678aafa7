# After a purge, an upload of numbered families sends nothing until its input ends

**Found by** a model that tested the cures of imports.

**How it showed.** None of 20,000 records of an iterator was sent before its end.

**Cause.** A record waits for the head of its family, so that a purged message keeps its attachments out. No record's id is the name of such a family.

**Fix.** Beyond 16 MiB the records wait in a temporary file without a name, and only their ids stay in memory. They can't be sent sooner: the last record may be the purged message of the first, and a family may come in any order.

A tester of the clients showed that even a family's head is not enough. The file of a purged message that was attached to a new one went in, if its row came a batch before that message's. So a member now waits unless its own parent has come.

**Tests.** `test_records_that_wait_for_their_messages_take_little_memory`, `test_the_file_of_an_attached_purged_message_stays_out_if_it_comes_first`. `test_records_of_numbered_families_are_sent_before_the_iterator_ends` is expected to fail.

**Cost.** After a purge, the attachments of a load file pass through the client's disk, and arrive last.
