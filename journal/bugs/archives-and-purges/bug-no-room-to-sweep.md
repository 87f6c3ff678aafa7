# A purge never ended on a nearly full disk

**How it showed.** With under about 40 MiB free, purged text stayed in the node's log of parts, and `erasing` named it until it had room.

**Found by** the recorded check under faults. It was a known issue of 0.7.0.

**Cause.** A sweep copies the parts that are still needed before it deletes their file, and it left 32 MiB free. A full node can't save its replicas, so their parts stayed needed too.

**Fix.** A sweep leaves only 1 MiB, since it gives back more than it takes. If that is too little, the node gives up the parts that a majority of the shard's other replicas have saved, as the log could have.
A file with nothing left is deleted without any room.

**Test.** `a_purge_ends_on_a_disk_that_has_no_room_to_copy_the_parts_that_stay`

**Cost.** That node may have to fetch those parts again. Files on which a majority counts, as with one or two replicas, still [need room](../../erasure-by-emptying.md#what-is-left-and-why-it-has-no-cure).
