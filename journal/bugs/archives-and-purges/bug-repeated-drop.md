# A drop that a gateway repeated destroyed the next collection

**How it showed.** A gateway sent a drop twice, and a colleague made the collection again in between. The new one was dropped too. A release did the same to a new hold, and a write reached both collections.

**Found by** a model that tested the clients.

**Cause.** The node refused the second copy as late, and both clients took that for proof that nothing had happened. They sent it again with a newer date.

**Fix.** A change without an idempotency key learns its date first, and keeps it. A write's key is looked up in the dropped collection. See [the decision](../../a-request-keeps-its-date.md).

**Test.** `test_a_change_that_comes_late_or_twice_undoes_no_other`, which also found that a second copy placed a released hold again, and `test_a_client_whose_change_was_overtaken_says_so_and_stops`.

**Cost.** One more round trip and one read of the log for each such change. One that a rival overtakes within that time ends as `outcome_unknown`.
