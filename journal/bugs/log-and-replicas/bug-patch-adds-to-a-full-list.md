# A patch that added to a full list was acknowledged, and added nothing

**Found by** a model that read the guides for admitted limits.

**How it showed.** A document with 65,536 tags did not get `privileged`, and the answer was 200.

**Cause.** A patch is committed without reading its document, and the history's rule stops at the limit. Old receipts need that rule.

**Fix.** Before the commit the shards, or the node's own replica, give a bound on each list's length, from the record's size and the patches. Only a document that may overflow is read.

The first cure checked a patch again after any rival, provided that the list was half full or the patch added over 64 keywords. To do that for every patch would let taggers of one document starve each other.
But a small patch could then still lose its keyword to a write that filled the list between its check and its commit.

So now each commit says how many keywords it can put into one list, and the collection keeps the sum. A patch carries the sum at its check plus the room that it found. Only once that is passed does the log
ask whether a rival named its documents. This replaced both thresholds. A flag on large writes would have been simpler, but misses many small ones.

**Tests.** `test_a_patch_that_adds_to_a_full_list_is_refused_or_takes_effect`, `test_patches_that_race_for_the_last_room_in_a_list_lose_no_keyword`,
`test_a_small_patch_loses_no_keyword_to_one_that_fills_its_list_meanwhile`, `a_patch_is_sent_back_only_if_its_rivals_together_can_have_taken_its_room`

**Cost.** On three unoptimised nodes of a busy machine (Intel Xeon, Emerald Rapids), a patch that adds took 28, 29 and 30 ms of CPU, and one that removes, which has no such check, 24, 27 and 28.
By a filter, 20,000 took 0.30, 0.21 and 0.19 s against 0.20, 0.17 and 0.16. Every commit is 13 bytes longer, and one that adds keywords about 60 more. Nothing is checked during a rolling upgrade.
A list that is full is read for every patch that adds to it. With forty such lists, a thousand patches of all forty took over half an hour on a crowded machine, where 0.9.0 read none.
