# The columns that searches had read got writes refused

**How it showed.** On a node of 64 MiB, one filter on each of several long attributes got every upsert refused with `memory_full`, for about 100 s.

**Found by.** A model that tested the memory limit.

**Cause.** Writes stop at 75% of the limit. Columns were freed only beyond 90%, or once they had been idle for a minute or two.

**Fix.** A reservation that isn't for a search or a report says how low the node's use must be for it to fit. If freeing the columns would reach that, the node frees the idle ones, and then all.
The node's own check for room, once a second, frees none, and no longer calls a node full for its columns.

**Test.** `test_the_columns_that_searches_have_read_give_way_to_writes`.

**Cost.** If documents and the columns in use together pass 75%, searches read their columns again after writes.
