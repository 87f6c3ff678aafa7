# A write that waited through a stall undoes a purge just after it (open)

**Found by** a model that tested the guard against late requests.

**How it showed.** A write waited two seconds in a paused node. Half a second after the node resumed, the document was purged and written anew. The old write was still under way, and then replaced it.

**Cause,** from reading. The stall ends without a purge, and `prompt_position` in `auth/late.rs` moves on for a second after a request is read.

**Fix.** None has been tried. That position could stay still for a request that may have waited through a stall.

**Test.** `test_a_write_that_waited_through_a_stall_undoes_no_purge_just_after_it` is expected to fail.
