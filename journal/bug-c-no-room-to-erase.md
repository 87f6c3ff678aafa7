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

**What is open.** A collection with smaller files, the audit log or another program can still take the room. Counting the
files of all collections would give up the promise that other writes go on while an erasure waits, which
`an_erasure_waits_for_room_and_leaves_the_reserve_alone` checks.
`writes_to_a_collection_of_smaller_files_leave_the_room_that_an_erasure_needs` is expected to fail.
