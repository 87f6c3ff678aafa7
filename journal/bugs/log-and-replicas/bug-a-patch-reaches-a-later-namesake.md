# A: A patch by filter changed a later collection of the same name

**How it showed.** A collection was dropped and made again with the same ids, while a patch's coordinator was paused. The patch then changed documents that had never passed its filter.

**Found by** a tester of the core.

**Cause.** The documents were chosen by the collection's name, and the write looked that name up again.

**Fix.** The choice keeps the collection's id, and the write is refused as `shard_unavailable` if that has changed. A retry chooses again.

**Test.** `a_patch_by_filter_reaches_no_later_collection_of_the_same_name`.

**Cost.** None.
