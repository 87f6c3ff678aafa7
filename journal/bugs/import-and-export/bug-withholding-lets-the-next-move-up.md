# “Withhold them” let another document move up into the export

**Found by** a model that tested withholding in the console. The model that fixed it found the second and third case.

**How it showed.** The dialog opened again, and exported documents that the page had not shown.

1. With one hit for each thread, it was the thread's next document. With one for each `body_digest`, that is an unmarked copy of the withheld text.
2. Under rank fusion, it was the next documents beyond the window.
3. In any search, it was the documents, relatives and texts that had been written since.

**Cause.** Withholding added a filter and searched again. A filter applies before groups and windows are chosen, and the new search read the newest snapshot.

**Fix.** `withholding.js` takes the newest snapshot only if counts show that all its matches were in the result, with the same versions. Otherwise it keeps the result's snapshot.
There a withheld hit takes its group along, and a window is confined to the ids that are left. Always keeping the snapshot would be simpler, but the receipts would then name each document that was marked just before the export.

`tideline export` has no such step: its flags state one search, which `tideline search` answers alike.

**Test.** `test_withholding_brings_in_no_other_document_of_a_thread`, and `test_a_withheld_hits_copy_stays_out_of_the_next_search_too` with the four tests after it.

**Cost.** Withholding reads the result's ids once more. With one hit for each group, the receipts name the withheld hits.

**Later finds,** by a model that tested this fix. A search for documents like one that had been replaced found others, and now keeps its snapshot (`test_withholding_keeps_to_the_example_as_it_was`).
The warning about the window vanished, since what was left didn't fill it, so the address now remembers it. A rerun took the withheld groups for withheld families, which a key with a filter may not export
(`test_a_reviewer_exports_the_rerun_of_threads_that_she_has_withheld_from`).
