# E4: one patch with a long keyword stops all searches

**How it showed.** After 400,000 documents were tagged with one keyword of 24 MB, searches of every collection failed, also after a restart.

**Cause.** Building the patched column copied and compared the keyword once for each document.

**Fix.** Each operation's keys are read once and numbered, and a document costs one step for each value that its operations name (`index/src/segment/patched/decisions.rs`).
The edit and the columns' copies of its keys now count as memory. The check of a key's filter also copies the edit for each document, so it now yields, and a patch for which that would
be over 4 GiB is `too_large`.

**Tests.** `a_long_keyword_is_not_copied_for_each_patched_document` and `a_patch_that_is_too_large_to_try_on_every_document_is_refused`.

**Cost.** That limit, for keys with a filter.

**Pausing.** At first a column was still built in one piece, under a lock. The unfinished fold now lives in the attribute's cache, and filters, sorts, facets, term reports and checkpoints each
advance it a step at a time, so they share the work and any of them can stop. Only the last step, one pass over the column's holders, can't pause. A fold that was given up keeps its memory until the attribute's next one.
The tests are `a_cancelled_search_stops_building_a_patched_column` and `a_sort_by_a_patched_attribute_can_be_cancelled_while_its_column_is_built`.
