# A history that a purge overtook said that there had been no document

**How it showed.** A document's history was read while it was being purged. The answer was a final `not_found`, 62 times in 500 purges.

**Found by** a model that checked a record of requests against the promises.

**Cause.** The replica dropped all changes before the last purge, and then that purge too, since it lay beyond the request's snapshot.

**Fix.** The request now fails as `incomplete`, like a search that a purge has cut off, and clients send it again. A key with a filter still gets `not_found`, as it does after any purge.

**Test.** `test_a_history_that_a_purge_overtakes_does_not_deny_the_document`.
