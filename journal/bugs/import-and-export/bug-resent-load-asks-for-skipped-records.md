# A resent load listed records as pending that its first try had skipped

**Found by** a model that checked a record of requests.

**How it showed.** A load skipped a record as `unchanged`, and its document was then corrected or removed. The resend listed it as `pending`, so a client would load it again over that change.

**Cause.** A resend judged the records that the first try hadn't written at the newest snapshot.

**Fix.** Those that come out as `pending` are judged again as of the first try's write. One whose document has been purged since is `purged`.

**Tests.** `test_a_resent_load_asks_for_no_record_again_whose_document_has_been_removed_since`, and the first three in `tests/test_resends.py`.

**Cost.** Such a resend looks its documents up twice, and is `outcome_unknown` if that fails.

A record stays `pending` if its document is now hidden from the key. At first it got its old verdict too, and a model that tested the fix found that this showed whether the hidden document had been purged. A purge erases what the first try compared, so only `pending` can be said of both.
