# A batch of fused searches overloaded its own idle node

**How it showed.** A batch of 256 fusions with a window of 20,000 was `overloaded` on an idle node of 1 GiB, each time. One by one they were answered.

**Found by.** A model that tested the changes for speed.

**Cause.** A batch bounded its running searches by the sum of their `k`, which says nothing of windows, facets or filters.

**Fix.** A search that is refused beside others of its batch begins again, and from then on no more run than were left. The batch fails only if a search is refused alone.

**Test.** `a_batch_is_answered_although_only_a_few_of_its_searches_fit_at_once`.

**Cost.** A copy of each running search, and the work of those that begin again.
