# C: `erasing` left out a node that was down during a drop and a restore

**How it showed.** A holder was down and drained. The collection was dropped and restored on other nodes. After a purge `erasing` became empty, although that node's disk had the text.

**Found by** a tester of the operator's tools.

**Cause.** The log forgets who held a dropped collection, and `erasing` looked only at the new one.

**Fix.** No rule changes. For a collection that has had a purge, and whose name was once dropped, the API also names each silent node that may hold replicas, and has neither started nor reported a newer replica or write since the drop.

**Test.** `a_node_that_missed_a_drop_and_a_restore_is_erasing_until_it_returns`.

**Cost.** It may name a silent node that has nothing, and `tideline purge` then waits until that is back or removed. A node isn't named in the seconds before it counts as silent, or between its return and its deletion of the files.
