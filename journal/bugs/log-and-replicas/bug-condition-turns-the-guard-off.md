# A late conditional write lifted a mark that had been loaded again

**Found by** a model that recorded requests under faults.

**How it showed.** A patch with `if_unchanged_since` waited in a paused node, and a replacing load confirmed the mark meanwhile. The patch got 200, and a filtered key read the memo. Without its condition it was refused.

**Cause.** The guard left protections to the client's condition. But a load that changes nothing is no write, so the condition can't see it.

**Fix.** The exception is deleted. The condition's `conflict` still comes first.

**Test.** `test_a_write_lifts_no_mark_that_was_loaded_again`

**Cost.** A conditional write that may lift a protection is compared with the window of recent ids once more.
