# The copies of a key's filter took a node past its memory limit

**How it showed.** A batch of 17 KB, from a key whose filter has 1,400 ranges, took a node of 256 MiB past 768 MiB.

**Found by.** A model that tested the guards and limits.

**Cause.** The filter is copied into each search and each `related`. Only batches reserved anything for that: nothing for a clause itself, and nothing for `related`.
A range takes 1.7 KB in a request.

**Fix.** Searches, batches, reports, patches by filter and production lists count their copies and reserve them before any is made (`server/src/filter_copies.rs`).
Copies that could never fit are `too_large`, and too many clauses are refused before the copying. The shards count a filter's clauses too, and the answer's share includes the receipts' copies.

**Test.** `test_a_batch_reserves_each_copy_of_its_keys_filter` and `test_other_requests_reserve_each_copy_of_their_keys_filter`.

**Cost.** The estimate is for the worst moment, and so about twice what a batch of ranges keeps.
