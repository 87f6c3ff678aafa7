# A search overran its deadline while its audit line was synced

**How it showed.** With syncs of 3 s, a search with a deadline of 0.5 s took as long as they did.

**Found by** a model that tested [the fix for lost audit lines](bug-power-cut-drops-audit-lines.md), which had caused it.

**Cause.** The wait for the sync came after the handler, and knew nothing of its deadline.

**Fix.** The wait ends at the deadline, or after half a second if less is left. The answer is then withheld, and the search is refused like any request that can't be recorded. Sending the answer instead would have let a power cut drop its line again. The first line is already in the file, so a second one records the refusal. A search is also refused at once if so many lines are waiting that it would have to queue for a record.

**Test.** `test_a_search_ends_by_its_deadline_on_a_node_with_a_slow_disk`, which also checks that a patient search still waits for the sync.
