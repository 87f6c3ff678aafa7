# A write that had waited through a stall undid a purge just after it

**Found by** a model that tested the guard against late requests.

**How it showed.** A write waited two seconds in a paused node. Half a second after the node resumed, the document was purged and written anew. The old write was still under way, and then replaced it.

**Cause.** A request counted as later than all that came within a second of its being read, since no client gives up that soon. But this one had used up its second before it was read.

**Fix.** After a stall that time is 150 ms, and the stall itself counts for 200 ms longer than it lasted.

To allow no time at all was tried first. Followers often hear of a commit only after its client has. So for five seconds, over half of the undated writes that followed a purge through another node were refused.

**Test.** `test_a_write_that_waited_through_a_stall_undoes_no_purge_just_after_it`.

**Cost.** A change in those 200 ms always counts as made during the stall. Before, it sometimes did.
