# Small patches by filter took all the room for large answers

**Found by** a model that tested the core.

**How it showed.** Of 100 patches of one document each, an idle node of 2 GiB refused 33. And while 80 waited for a silent shard, other users' large searches and patches were refused.

**Cause.** Each patch reserved 8 MB, for a page of 100,000 hits, before it knew how many documents it had.

**Fix.** It first asks for 1,000. Only if there are more does it reserve full pages, and list them again.

A model that tested this found that thousands of patches then left a small node no room even for small searches. So a node runs one for each 4 MiB of its memory, up to 3,072, and refuses more.

**Test.** `test_small_patches_by_filter_do_not_take_the_room_for_large_answers`.

**Cost.** A patch of over 1,000 documents takes one more search.

**What is left.** Those places have no share for each key. `test_one_keys_waiting_patches_leave_a_place_for_anothers` is expected to fail.
