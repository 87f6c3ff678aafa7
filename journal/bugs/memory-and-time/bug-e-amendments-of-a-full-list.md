# E: the amendments of a nearly full list stay in memory

**How it showed.** A list of 65,535 keywords had one keyword swapped for another, again and again. Each patch stayed in memory for good.

**Cause.** [Thinning](bug-e-rows-stay-in-memory.md) only dropped operations. Whether a keyword gets into a list that may be full depends on all earlier ones, so none could go.

**Fix.** The amendments of such a list are replayed against it, and replaced by one that removes what has left and adds what has got in (`patched/thinning.rs`). That is done only if it
takes less than the document's own share of the old ones, so a long keyword that many documents share is not copied for each.

**Tests.** `amendments_of_a_nearly_full_list_take_no_memory_once_they_are_undone`. It could not have passed as it was: its segments were under 32 KiB, and files of that size are read into memory
whole. It now has segments of the usual size, with the same patches and the same bound, and fails without the fix.
`every_snapshot_of_lists_that_are_often_full_keeps_its_tags_in_their_order` compares such lists with the reference.

**Cost.** Thinning reads each such document once more.
