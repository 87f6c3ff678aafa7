# E: building a patched column could not pause

It was found in the fix of [E4](bug-e4-long-keyword-in-a-patch.md).

**Cause.** A column was still built in one piece, under a lock.

**Fix.** The unfinished fold now lives in the attribute's cache, and filters, sorts, facets, term reports and checkpoints
each advance it a step at a time, so they share the work and any of them can stop.

**Test.** `a_cancelled_search_stops_building_a_patched_column` and
`a_sort_by_a_patched_attribute_can_be_cancelled_while_its_column_is_built`.

**Cost.** Only the last step, one pass over the column's holders, can't pause. A fold that was given up keeps its memory
until the attribute's next one.
