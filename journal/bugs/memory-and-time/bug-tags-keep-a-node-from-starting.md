# After many tags a node can't start within its limit

**How it showed.** 200,000 documents had 240 tags each. The idle node used 295 of 512 MiB, the running one reached 669, and a start needed 727.

**Found by.** A model that tested the limits.

**Cause.** A fold replayed a whole file's patches at once, into lists of 8 to 16 bytes a value, and then made an overlay and a column of 4 each. Several shards did so side by side, and nothing was reserved.
Settling a log had the same flaw for tags that came one at a time: it listed every operation in 56 bytes, where the log keeps about 5.

**Fix.** A fold is replayed in pieces, counted, and then filled in place (`patched/fold.rs`). A log is thinned and packed as a stream. A checkpoint reserves for the one copy that is left, so tight ones take turns,
and a patch is refused unless that copy would fit. A search that allocates a fold reserves for it. The fold for old snapshots is freed when idle. [The design](../../a-room-and-a-turn.md#folds) has the options.

**Test.** `many_tags_are_saved_within_the_reservation_and_opened_in_the_memory_that_they_keep`, `pieces_give_the_column_that_one_overlay_does`, and `more_tags` in the sweep.

**Cost.** A fold that changes over a million values replays the rest twice. The same node now idles at 243 MiB, reaches 326, and starts within its limit.
