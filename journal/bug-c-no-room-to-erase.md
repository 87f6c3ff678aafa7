# C: an erasure waits for ever on a disk that writes have filled (partly open)

**How it showed.** Writes could take all but the reserve. An erasure needs room for a copy of one file beside the
reserve, so it waited until the disk grew or a collection was dropped. No node serves the content meanwhile, and
`erasing` names the node.

**Fix.** A replica refuses documents and patches that would take the room for a copy of their collection's largest file
on the node. Deletes and purges go on.

A first version always kept half the reserve more, so a disk of 150 MB took no write at all. That margin, and the erasure's own,
are now no larger than the files.

**Tests.** `writes_leave_the_room_that_an_erasure_needs`,
`a_disk_with_little_more_than_the_reserve_takes_and_erases_a_small_collection`.

**Cost.** A disk takes up to about 2 GiB less, and each write measures its free space once more.

**A second fix.** A collection with smaller files could still take the room, so a write now counts the largest file of all. Only if an erasure
is waiting, for room that is gone whatever is refused, do other collections go on, as `an_erasure_waits_for_room_and_leaves_the_reserve_alone` demands.
With less than 8 GiB free, each write looks at all of the node's replicas. With 10,000 collections, a small write then took about 6 ms of CPU instead of 2, on a busy machine.
The test is `writes_to_a_collection_of_smaller_files_leave_the_room_that_an_erasure_needs`. See also [small erasures](bug-c-small-erasure.md) and
[merges](bug-c-merge-outgrows-the-room.md).

**What is open.** A node can refuse to store a write, but must follow it if a majority has taken it. So a disk that fills before its peers' do
still loses the room. Letting that replica fall behind is no cure, since the purge then waits behind the writes that it lacks, and failing the write
would let one full disk stop the cluster. Copies of shards, the audit log and other programs can take the room too.
[Two cures were built and undone](bug-c-erasure-without-room.md).
`a_node_with_less_disk_than_its_peers_keeps_the_room_that_an_erasure_needs` is expected to fail.
