# E4: one patch with a long keyword stops all searches

**How it showed.** After 400,000 documents were tagged with one keyword of 24 MB, searches of every collection failed, also after a restart.

**Cause.** Building the patched column copied and compared the keyword once for each document.

**Fix.** Each operation's keys are read once and numbered, and a document costs one step for each value that its operations name (`index/src/segment/patched/decisions.rs`).
The edit and the columns' copies of its keys now count as memory. The check of a key's filter also copies the edit for each document, so it now yields, and a patch for which that would
be over 4 GiB is `too_large`.

**Tests.** `a_long_keyword_is_not_copied_for_each_patched_document` and `a_patch_that_is_too_large_to_try_on_every_document_is_refused`.

**Cost.** That limit, for keys with a filter.
