# E: the test of who may cancel a search failed after a slow sync

**How it showed.** With one sync of the audit log delayed by 9 s, `a_search_is_cancelled_only_by_the_key_that_sent_it` failed: neither cancellation found a search.

**The cause.** The test keeps its search waiting for a paused node, which is given up after about seven seconds. Each cancellation first syncs its line in the audit log. The answers were right.

**The fix.** The test tries again, up to five times in all, only if the search ended by itself and said that it had no replica left. Neither key may have found a search in such a try.
The first other try must end exactly as was required before.

**The cost.** None.
