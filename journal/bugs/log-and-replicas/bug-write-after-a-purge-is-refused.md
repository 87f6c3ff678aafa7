# An undated write just after a purge was refused needlessly

**Found by** a model that read the guard against late requests.

**How it showed.** A document was purged, and written again without `Tideline-Position`. The write was `overloaded` in two cases:

- Its node had stood still in the last five seconds, while some other document was purged, in any collection.
- The purge went through another node, and the write's body took over a second. That failed 7 times of 14.

**Cause.** A stall with any purge dated every write to before the stall. And a slow write kept the position that its node had on arrival, although a follower often hears of a commit after the client.

**Fix.** A stall counts only if the write's collection had a purge in it, and from cluster version 5 on, only if that may have named one of its ids. A write that hasn't read the log after 50 ms does so at once.

**Tests.** `test_a_purge_of_another_document_during_a_stall_stops_no_write` and `test_a_slow_write_may_follow_a_purge_through_another_node_at_once`.

**Cost.** One more read of the log for a slow write.

A write of a document that was itself purged during the stall is still refused for five seconds. It is byte for byte one that waited.
