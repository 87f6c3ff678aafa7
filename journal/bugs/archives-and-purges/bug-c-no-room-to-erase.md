# C: an erasure waits for ever on a disk that writes have filled (partly open)

**How it showed.** Writes could take all but the reserve, and an erasure then waited until the disk grew or a collection was dropped. No node serves the content meanwhile, and
`erasing` names the node.

**Cause.** An erasure needs room for a copy of one file beside the reserve, and nothing kept that room.

**Fix.** A replica refuses documents and patches that would take the room for a copy of their collection's largest file
on the node. Deletes and purges go on.

**Test.** `writes_leave_the_room_that_an_erasure_needs`.

**Cost.** A disk takes up to about 2 GiB less, and each write measures its free space once more.

**Bugs of the fix.** [A small disk took no write](bug-c-small-disk-took-no-write.md). [Other collections](bug-c-smaller-files-take-the-room.md),
[the purge itself](bug-c-small-erasure.md) and [a merge](bug-c-merge-outgrows-the-room.md) could still take the room.

**What is open.** A node can refuse to store a write, but must follow it if a majority has taken it. So a disk that fills before its peers' do
still loses the room. Letting that replica fall behind is no cure, since the purge then waits behind the writes that it lacks, and failing the write
would let one full disk stop the cluster. Copies of shards, the audit log and other programs can take the room too. That has [an entry of its own](bug-c-erasure-without-room.md).
