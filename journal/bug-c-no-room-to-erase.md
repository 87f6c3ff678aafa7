# C: an erasure waits for ever on a disk that writes have filled (open)

**How it shows.** Writes may take all but the reserve. An erasure needs room for a copy of one file beside the reserve,
so it waits until the disk grows or a collection is dropped. No node serves the content meanwhile, and `erasing` names
the node.

**What was considered.** Writes could be made to leave room for the node's largest file. That gives up the promise that
writes go on while an erasure waits, which `an_erasure_waits_for_room_and_leaves_the_reserve_alone` checks, and the
audit log and copies could still take the room. It was not built.

**Test.** `writes_leave_the_room_that_an_erasure_needs`, which is expected to fail.
