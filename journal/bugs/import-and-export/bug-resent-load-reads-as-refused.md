# A resent load that had taken effect got a final 403

**How it showed.** A confined key loaded two records, a colleague marked the one that was skipped, and the resend was `forbidden` although the other was written.

**Found by** a model that checked a record of requests.

**Cause.** The first try's write corrected only the verdicts of the records that it had written. Any failure of the plan or the model also came before the look-up of the key.

**Fix.** Once a write is found under the key, no record can make the load fail: see [how the skipped ones are judged](bug-resent-load-asks-for-skipped-records.md). A failure to prepare a load looks the key up first.

**Test.** `test_a_resent_load_outlasts_the_hiding_of_a_document_that_it_skipped` and `test_a_resent_load_needs_no_model`.
