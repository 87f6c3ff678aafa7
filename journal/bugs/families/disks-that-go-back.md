# Disks that go back

**Invariant.** A node serves only under a log that continues all that its disks record, and deletes nothing on the word of any other log.

## Attempts

1. Every voter recovers at every start, with eras and a target. That covers one old or empty disk, but [two old disks](../log-and-replicas/bug-a5-two-old-disks.md) rolled the log back in silence, and
   [replaced seeds](../log-and-replicas/bug-a2-second-cluster.md) founded a second cluster.
2. Marks outside the data folder, and then a roll call for [voters that go back with their marks](../log-and-replicas/bug-a-absent-witness.md).
3. The roll call [ended by itself](../../going-on-after-a-power-cut.md) after 15 seconds. That [lost a write](../log-and-replicas/bug-going-on-by-itself-loses-a-write.md), so only an operator ends it now.
4. Permits, setup ids and a digest of the authority each guessed from a disk whether a node was new or alone. [Explicit founding](../../explicit-founding.md) replaced all three.
5. Five functions judged the disks, each amid its own IO. They became [one verdict](../../one-verdict-on-the-disks.md), which the models call.

The cures that held record a fact outside the disk in question, or refuse. Those that reasoned from the disk alone failed, because its copy reasons alike.

## Open

A copy of a lone voter of 0.8.0 serves alone, and [its cure](../../explicit-founding.md#a-word-at-the-upgrade) stops every upgrade of one node. A cluster waits for an operator if a node stays down after a power cut.
That all machines went back is [beyond any system](../../a-number-names-its-history.md), for a client that has seen nothing.
