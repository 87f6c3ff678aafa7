# Purges that miss a copy

**Invariant.** Once `erasing` names no node, no disk of the cluster has the purged content, and no purge costs the last copy of anything else.

## Attempts

1. Abandoned parts could hold purged text, so each purge expired every write in flight. [Their holders now have them expired](../../abandoned-parts.md).
2. An erasure needs room. [Keeping that room](../archives-and-purges/bug-c-erasure-without-room.md) lost a write in the simulation, and giving the replica up deleted a copy without the log's leave.
   A full replica is now [moved](../../erasure-by-a-move.md), or else [emptied](../../erasure-by-emptying.md) once its peers have proved that they hold every write.
3. Quarantined files were beyond a purge, since a collection's number may mean another in a lost history. [A uid](../../purges-of-kept-data.md) lets a node erase from them in place.
4. `erasing` forgot [former holders](../archives-and-purges/bug-c-erasing-of-former-holders.md) and [nodes that a force had lost](../archives-and-purges/bug-erasing-omits-a-node-after-a-force.md). The log records both.

## Open

[The known issues](../../../README.md#leaks) name the kept files that have no uid or no collection, and the purge that can't end while most disks are full.
