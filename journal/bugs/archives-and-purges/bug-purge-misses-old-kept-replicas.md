# A purge didn't reach the files that a force had kept before cluster version 5

**How it showed.** After such a force and an upgrade, a purged text stayed in `shards/*.kept`, and `erasing` named the nodes until an operator deleted those.

**Found by** a model that read the documents.

**Cause.** The files have their collection's number but no uid, and a forced log may have given that number to another collection.

**Not fixed.** We built a cure: a replica counted as the living collection's if both had the same hash chain after its first write. That reached such replicas, but no kept parts, which have no number and no chain.

A model that tested it then gave a new collection the number of [a lost one](bug-lost-collection-stops-all-purges.md), and the same first write at the same position. A purge in the new one erased a document
from the lost one's last copy, so we undid the cure. Comparing more writes would not be sure either: the files have no name, and are the same in both histories.
Only the operator can decide, and `erasing` names the node if the files have a purged id.

**Test.** `a_purge_reaches_a_kept_replica_from_before_version_5_that_shares_a_write_with_its_collection` and `a_purge_reaches_kept_parts_from_before_version_5` are expected to fail.
