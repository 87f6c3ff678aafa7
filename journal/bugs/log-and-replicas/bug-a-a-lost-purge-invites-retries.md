# A: after a lost purge, searches were told to retry for ever

**How it showed.** A force had lost a purge, and the replica was rebuilt without what the purge had erased. Searches without a snapshot got the retryable `incomplete`,
"cut off by a purge", until the purge was repeated. The runbook promises `snapshot_purged`.

**Cause.** The coordinator took every purged document in the newest snapshot for a purge that had overtaken the request.

**Fix.** It now reads the log again (`Searcher::explain_purged`). If the collection has had no purge since the request began, the error is `snapshot_purged`, and says to repeat the purge.
The same goes for reports, reads of a document, and patches by filter.

**Tests.** `what_is_erased_without_a_purge_is_refused_with_its_cure`, and `a_search_that_a_purge_overtakes_is_retryable` for the other side.

**Cost.** One more read of the log for a request that fails in this way. A request during which some other purge is committed still gets `incomplete`, and its retry names the cause.
