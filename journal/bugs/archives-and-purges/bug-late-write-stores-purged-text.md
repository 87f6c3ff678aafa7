# A late write put purged text back on the disks

**Found by** a model that read the guard against late requests.

**How it showed.** A write waited inside a node until its document had been purged and `erasing` was empty. It was refused, or answered as a copy, but `data/parts` had the text again until the part expired.

**Cause.** Only the log refused it, and by then its parts were stored.

**Fix.** The coordinator makes the log's test before it stores anything. If that fails, it only looks the idempotency key up.

**Test.** `test_a_late_write_brings_no_purged_text_back_to_the_disks`.

**A second case.** Parts that were sent before the purge could reach a replica after its sweep. With a coordinator that was paused while it sent 30 MB, the text stayed for 34 seconds.
A replica now refuses a part if the window of recent ids has a purge of one of its documents since it was sent, and the coordinator begins again. The test is `a_part_that_comes_after_the_erasure_brings_no_content_back`.

The time of sending is read from the part's expiry, so a part that has already expired once is not recognized. Nor is a write that a client sends anew after the purge. The guide states both.

**Cost.** A write that races a purge of the same id can be `shard_unavailable`, if its coordinator has yet to hear of the purge. That befell 9 of 1,454 such writes.
