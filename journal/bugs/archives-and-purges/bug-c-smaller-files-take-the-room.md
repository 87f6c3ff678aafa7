# C: writes to another collection took the room that an erasure needs

It was found in the fix for [an erasure without room](bug-c-no-room-to-erase.md).

**How it showed.** A collection with smaller files could fill the disk so far that a purge from one with larger files was never erased.

**Cause.** A write left room only for a copy of the largest file of its own collection.

**Fix.** A write now counts the node's largest file of all. Only if an erasure is waiting, for room that is gone whatever is refused, do other collections go on,
as `an_erasure_waits_for_room_and_leaves_the_reserve_alone` demands.

**Test.** `writes_to_a_collection_of_smaller_files_leave_the_room_that_an_erasure_needs`.

**Cost.** With less than 8 GiB free, each write looks at all of the node's replicas. With 10,000 collections, a small write then took about 6 ms of CPU instead of 2, on a busy machine.
