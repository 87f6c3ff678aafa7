# Numbers that two histories share

**Invariant.** A position or a snapshot's number belongs to one history, and a client that has seen a change is never served without it.

## Attempts

1. A force [used the lost numbers again](../log-and-replicas/bug-a-force-reuses-snapshot-numbers.md), and so did [a restore into a new cluster](../archives-and-purges/bug-new-cluster-reuses-lost-snapshots.md).
2. Both then skipped to the time of day, which a slow clock defeated. They now skip to a random number.
3. `Tideline-Position` was a bare number, which a log that had gone back soon passed. It now names the cluster, the lineage and the leader epoch.
4. A leader that is resumed from its memory keeps its leader epoch. So a place also has a running hash of the commands, which nodes keep ever more sparsely.

[One entry](../../a-number-names-its-history.md) has all four, with the options that lost.

## Open

The hashes of a short lost stretch are forgotten after about a thousand commands, and a client that returns later is served. No state of a bounded size avoids that.
