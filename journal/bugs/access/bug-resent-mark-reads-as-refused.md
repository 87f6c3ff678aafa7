# A resent mark of over 100,000 documents got a final 403

**How it showed.** A reviewer marked 100,001 documents with `skip_hidden`. The resend was refused because of what the first try had hidden.

**Found by** a model that tested the guards.

**Cause.** The route found the hidden documents, and embedded sentences, before anything looked the key up.

**Fix.** Every failure between parsing a patch and committing it goes through `first_answer_or`.

**Test.** `test_a_resent_mark_gets_its_first_answer_however_much_it_has_hidden`.

**Cost.** An invalid patch with an idempotency key takes a look-up in the log.
