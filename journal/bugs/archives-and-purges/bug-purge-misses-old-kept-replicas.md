# A purge didn't reach the files that a force had kept before cluster version 5

**How it showed.** After such a force and an upgrade, a purged text stayed in `shards/*.kept`, and `erasing` named the nodes until an operator deleted those.

**Found by** a model that read the documents.

**Cause.** The files have their collection's number but no uid, and a forced log may have given that number to another collection.

**Fix.** A replica has the collection's hash chain after each write. If the living collection has the same chain after the replica's first write, the node erases from it as from any other.

**Test.** `a_purge_reaches_a_kept_replica_from_before_version_5_that_shares_a_write_with_its_collection`.

**Cost.** A node with such a replica reads it, and asks each shard one question, after each purge.

**What is left.** The cure was also run on kept parts, and on a replica whose every write is lost, and reaches neither. A part of that time has no number and no chain, and a lost write is in no living replica.
Such files are the same whether they are of this collection or of [a lost one](bug-lost-collection-stops-all-purges.md) with its number, whose last copy they would be. After a drop no chain is left to compare.
`erasing` names the node if they have a purged id. `a_purge_reaches_kept_parts_from_before_version_5` is expected to fail.
