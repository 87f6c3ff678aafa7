# A cleared mark kept a family back, if its document had no text

**How it showed.** An image was marked, given Bates numbers by an overlay, and cleared. `--withhold-families` still left its relatives out.

**Found by** a model that tested [the one judge](../../one-judge.md).

**Cause.** Two empty texts never counted as the same, since the second may be a slip sheet.

**Fix.** They count as the same if the next version drops no attribute, as with an overlay.

**Test.** `test_a_mark_that_was_taken_back_keeps_no_family_back_after_an_overlay` in `tests/test_exports_after_changes.py`.

**Cost.** A write that clears such a mark by leaving it out still needs `--released`.
