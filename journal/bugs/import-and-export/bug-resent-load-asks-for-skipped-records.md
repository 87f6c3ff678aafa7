# A resent load listed records as pending that its first try had skipped

**Found by** a model that checked a record of requests.

**How it showed.** A load skipped a record as `unchanged`, and its document was then corrected, hidden or removed. The resend listed it as `pending`, so a client would load it again over that change, or be refused.

**Cause.** A resend judged the records that the first try hadn't written at the newest snapshot.

**Fix.** Those that come out as `pending` are judged again as of the first try's write. One whose document has been purged since is `purged`.

**Tests.** `test_a_resent_load_asks_for_no_record_again_whose_document_has_been_removed_since`, and the first three in `tests/test_resends.py`.

**Cost.** Such a resend looks its documents up twice, and is `outcome_unknown` if that fails.

A record stays `pending` if its document has been purged since and the key's filter tests an attribute. The purge has erased what the first try compared, and that key must not learn of the purge.
