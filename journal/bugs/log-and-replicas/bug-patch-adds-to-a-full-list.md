# A patch that added to a full list was acknowledged, and added nothing

**Found by** a model that read the guides for admitted limits.

**How it showed.** A document with 65,536 tags did not get `privileged`, and the answer was 200.

**Cause.** A patch is committed without reading its document, and the history's rule stops at the limit. Old receipts need that rule.

**Fix.** Before the commit the shards, or the node's own replica, give a bound on each list's length, from the record's size and the patches. Only a document that may overflow is read. A patch is checked again if another overtakes it,
provided that the list is half full or it adds over 64 keywords. To make every patch conditional would let taggers of one document starve each other. So a keyword can still be lost if over 32,000 others reach its list between its check and its commit.

**Tests.** `test_a_patch_that_adds_to_a_full_list_is_refused_or_takes_effect`, `test_patches_that_race_for_the_last_room_in_a_list_lose_no_keyword`

**Cost.** On three unoptimised nodes of a busy machine (Intel Xeon, Emerald Rapids), a patch that adds took 28, 29 and 30 ms of CPU, and one that removes, which has no such check, 24, 27 and 28.
By a filter, 20,000 took 0.30, 0.21 and 0.19 s against 0.20, 0.17 and 0.16. Nothing is checked during a rolling upgrade.
