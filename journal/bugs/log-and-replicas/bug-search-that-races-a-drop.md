# A search that raced a drop blamed dead replicas

**How it showed.** It got `shard_unavailable` although every node was up.

**Found by** a model that checked a record of clients' requests.

**Cause.** The coordinator read the log again, but looked only for a split or a move.

**Fix.** It names the drop or the closing. A search of several is `incomplete`, since its next try may go on without that collection.

**Test.** `test_a_search_that_a_drop_overtakes_names_it`.

**Cost.** None.
