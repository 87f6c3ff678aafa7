# After “More like this”, the receipts held a withheld document's text

**Found by** a model that tested exports and packages.

**How it showed.** In a collection without vectors, a reviewer asked for more like a privileged memo, withheld that, and exported the rest. The receipts had the memo's first words, with no warning.
With families, `disclose --accept` put them into the package too.

**Cause.** The dialog looked only at the hits. `disclose` compared only the words that a search ranks by, but for families, sorts and samples the console rewrites those as a filter.

**Fix.** If the example's text is not exported, the console saves nothing until the user agrees to such receipts. `disclose` also compares each `match` that only lists quoted words with the distinct words at the start of each document.
After a later purge, such a list of four or more that no remaining document explains needs `--accept-contents`.

**Later finds,** by a model that tested this fix. Any purge stopped any quoted word. A soft hyphen hid the example from `disclose`, and Save receipt didn't ask.

**What is left.** A receipt doesn't name its example, so the export of a rerun doesn't ask. Nor does `tideline export --like`, whose receipts hold a vector. `disclose` guards both.
No cure has been tried. `test_the_export_of_a_rerun_warns_of_a_withheld_examples_words` and `test_an_exports_receipts_have_no_vector_of_a_withheld_example_unasked` are expected to fail.

**Test.** `test_the_text_of_a_withheld_example_leaves_in_no_receipt_unasked` and `test_quoted_words_that_begin_no_withheld_text_stop_no_package`.
