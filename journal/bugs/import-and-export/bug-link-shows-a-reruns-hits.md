# A link to a search showed the hits of a rerun

**How it showed.** After a rerun, the link to the search that had been open before showed the rerun's hits.

**Found by** a model that tested the console.

**Cause.** The page kept its result if the address was the same, and a rerun doesn't change the address.

**Fix.** A rerun's result is not kept.

**Test.** `test_a_link_to_the_earlier_search_shows_its_hits_after_a_rerun`.
