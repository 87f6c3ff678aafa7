# A batch overloaded its own idle node

**How it showed.** With 16 places for searches, every batch of 16 or more was `overloaded`.

**Found by.** A model that tested searches.

**Cause.** A batch asked whether places were free for each search that it queued, but a search took its place only when it was first polled.

**Fix.** A search takes its place when it is queued. The first form of this fix kept a search's work alive past its deadline, so that the error named no shard. The test of a stuck search caught that.

**Test.** `test_a_batch_takes_no_more_places_than_its_idle_node_has`.

**Cost.** None.
