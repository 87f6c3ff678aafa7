# A waiver handed over a text that was only flagged for redaction

**How it showed.** `redacted=true` was set first, and the text replaced later. With that mark waived, a package or an export of the earlier snapshot had the original.

**Found by** a model that tested [the one judge](../../one-judge.md).

**Cause.** A version that had the mark itself was taken for the redacted one.

**Fix.** The shards say whether a marked document has another text by now. If so, no waiver of a redaction covers the earlier text.

**Test.** `test_waiving_a_redaction_hands_over_no_text_that_was_only_flagged_for_it` in `tests/test_exports_after_changes.py`.

**Cost.** Two texts are read for each marked document that has been written again since the snapshot. This was not timed.
