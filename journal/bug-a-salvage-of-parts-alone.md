# A: Salvage passes a new collection's documents for those of a lost one that had no checkpoint

**Open.**

**How it showed.** A collection was lost with the end of the log before its first checkpoint, and a new one got its number. `salvage` gave the lost documents as doubts,
and the new collection's beside them as certain. Nothing was missing.

**Cause.** [The check for a number that was used twice](bug-a-salvage-of-a-number-used-twice.md) compares kept replicas with those in use. Here only parts were kept.

**Why it is open.** Kept parts beside replicas in use are also what any forced recovery leaves of a collection that goes on. To count them would list all of its
documents as doubts. A cure needs the node to record, when it starts a new replica, that it keeps parts with the same number. That was not tried.

**Test.** `a_new_collection_does_not_pass_for_a_lost_one_of_which_only_parts_are_left` is expected to fail.
