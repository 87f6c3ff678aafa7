# A closing between two pages lost hits of a ranking

**How it showed.** With `open_only`, 14 of 40 hits were missing, without an error.

**Found by** a model that tested the exactness of answers, and by one that tested the clients.

**Cause.** Each page matched the pattern anew, so the statistics changed.

**Fix.** The node refuses `open_only` at a snapshot from before a closing or an opening, and Python names the first page's collections.

**Test.** `test_every_earlier_request_gets_the_same_bits_or_a_refusal`, and `test_a_ranking_keeps_to_the_collections_of_its_first_page`. The recorded check took that refusal for a breach. Its copy excuses `snapshot_purged` for `open_only` after a closing, unless a fresh search that began after the opening got so low a snapshot.

**Cost.** None.
