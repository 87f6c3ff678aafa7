# E17: A damaged replica stayed out if the copy didn't fit beside it

**How it showed.** After one flipped bit, a node with less free disk than the shard's size tried to copy for ever, and the half
copy filled its disk.

**Cause.** Damaged files were never given up. And one with the name of the peer's file counted as present, so no room was
reserved for it.

**Fix.** Only intact files count as present. If the copy fits only without the old files, damaged or outdated, the replica
first reads the whole checkpoint of a peer that has matched the hash chain, and checks it without storing it. Only then does it
delete its own.

**Tests.** `a_damaged_replica_rejoins_although_the_copy_does_not_fit_beside_it`.

**Cost.** On such a disk the shard crosses the network twice.
