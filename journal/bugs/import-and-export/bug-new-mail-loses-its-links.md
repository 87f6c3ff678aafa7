# New mail in an old collection lost its links

**How it showed.** `thread_links` was dropped without a word if the collection lacked it, and `--conversation` came back short.

**Found by** a model that played a firm's year.

**Cause.** The reader took the field out, so that older collections would take mail.

**Fix.** A message that has such links is a bad record, as with any unknown field, and the error names `--create`.

**Test.** `test_a_collection_without_thread_links_takes_no_mail_that_would_lose_them`.
