# A Python ranking followed later changes to its filter

**How it showed.** A loop reused one dict, and a ranking's later pages were of the next custodian.

**Found by** a model that tested the clients.

**Cause.** Each page encoded the caller's own objects anew.

**Fix.** The query is copied once, as the JSON that would be sent.

**Test.** `test_a_ranking_keeps_to_the_search_that_it_was_given`.

**Cost.** None.
