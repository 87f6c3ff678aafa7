# Tag all leaves the page at a sample's snapshot (open)

**Found by** a model that tested withholding in the console.

**How it showed.** After "Withhold them" in a sample, Tag all coded the documents, but the page didn't show the new tags.

**Cause.** `tagAll` in `search.js` repeats the query with its `drawn_at`, which came with the fix that keeps a sample when withholding.

**Fix.** None has been tried.

**Test.** `test_tag_all_shows_its_coding_after_withholding_from_a_sample` is expected to fail.
