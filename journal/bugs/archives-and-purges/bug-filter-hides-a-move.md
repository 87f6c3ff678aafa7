# A filter hid the moves of a very large write

**How it showed.** It was found by reading, before any release. No run had met it, since it takes a write of over 1,048,576 ids.

**Cause.** Such a write lists none of its ids in the log, but it may list the few that it puts into a first or another scope. Each full block of recent writes has a Bloom filter, which was made
only of the first list. So the filter ruled out the very ids that had moved. A later write could commit with a home that it had looked up before the move, and extend the wrong scope's hash chain.

**Fix.** The filter takes the second list of a write that lacks the first.

**Test.** `the_filters_hide_no_move_by_a_write_with_too_many_ids`
