# B: A text that was marked and then replaced was exported

It was found in the fix of [B10](bug-b10-marked-since-the-search.md).

**How it showed.** A document that was marked and then replaced by a redacted text was still exported with its old text.

**Fix.** The command also found the last snapshot that had the exported text, and the console refuses. For that, both read
the texts a second time, which they no longer need. The command has since come to judge [every
version](bug-b-mark-between-two-deletions.md).

**Test.** `test_an_export_stops_at_a_text_that_was_marked_and_then_replaced` and
`test_nothing_is_exported_if_a_text_is_marked_and_then_replaced`.
