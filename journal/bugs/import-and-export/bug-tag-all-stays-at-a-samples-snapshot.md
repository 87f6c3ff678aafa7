# Tag all left the page at a sample's snapshot

**Found by** a model that tested withholding in the console.

**How it showed.** After "Withhold them" in a sample, Tag all coded the documents, but the page didn't show the new tags.

**Cause.** `tagAll` in `search.js` repeated the query with its `drawn_at`, which came with the fix that keeps a sample when withholding.

**Fix.** Tag all drops it, as any other new search does. Until then, a chip above the table shows it.

**Test.** `test_tag_all_shows_its_coding_after_withholding_from_a_sample`.
