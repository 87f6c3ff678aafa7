# A replica that can neither erase a purge nor move is emptied

If a full disk has kept a replica from erasing a purge for a minute, and no other node can take it, its node deletes its files. It does so only after a majority of
the others have proved that they hold every write, and the log has agreed. The replica keeps its place, and copies a peer once there is room.

## The problem

[A move](erasure-by-a-move.md) needs a spare node. With as many nodes as replicas, purged content stayed on the smallest disk until that grew.
`a_node_with_less_disk_than_its_peers_keeps_the_room_that_an_erasure_needs` failed as expected.

## Options

| option | verdict |
|---|---|
| A reserve file, given up for an erasure | Not built. The purge must first be saved with all writes before it, and those have no bound. It would also cost every node up to 2 GiB. |
| Overwrite the purged bytes in place | Not built. A document is spread over compressed blocks, postings and codes, and a wrong guess at one of them is a silent leak. The file then fails its checksum, so the replica is lost just the same, and no room is gained. |
| Take the replica out of the shard, and let the planner add one later | Not built. Three replicas would become two, whose majority is both. A second such step would leave one. The shard would also stay short, with every node ready, until the planner found room. |
| The node gives the replica up by itself | [Built and undone before](bugs/archives-and-purges/bug-c-erasure-without-room.md). |
| **The same, by two records in the log** | Chosen. |

The earlier attempt had four faults. Two are cured by recording a fact:

- *A node deleted an intact copy without the log's leave.* `EmptyReplica` is that leave. Its rule counts the others' reports against the whole set of replicas, and gives the
  node the shard anew, so that a late report about the old files is ignored. Two nodes therefore can't each count on the other.
- *`erasing` still named the node.* `ReportEmptied` records up to which write the replica has nothing purged. A restart voids that, since the disk may be an old one. A later purge or
  restart repeats the steps, with nothing to prove. An emptied replica copies only a peer that has erased that far.

The other two are the price. The shard is a replica short until there is room, which `/readyz` shows. But that replica could already save nothing, or not erase.
And a replica that the majority needs keeps the content.

The node decides when, because only it knows that its last attempt failed with `disk_full`. The leader knows only that the disk refuses writes, which is true of every node of
a full cluster. The node asks the planner's own function whether a move is possible, so no timer has to race the leader's. It empties one replica at a time, since the room
that this leaves often lets the others erase in the ordinary way.

Asking for reports that reach the newest write would never succeed under steady writes. So the replica closes first, and the goal is the last write at that moment.

Before it reports, the node syncs the deletion and sweeps its log of parts. A full disk can fail that sweep, and `erasing` then rightly goes on naming the node.

## How it was checked

The simulator's disks are full for at most 15 seconds, so `shortages` never gets as far as an emptying. With the minute's wait taken out for one run, 400 of 400 seeds passed,
but only three replicas were emptied. So the evidence is mostly in `replication/tests/cluster/erasing.rs`: steady writes, damaged and absent peers, and a power cut or a lost disk
during or after the emptying.

## What is left, and why it has no cure

With one or two replicas, or if most of a shard's disks are full, the files in question are needed for a majority. An erasure must then write the rest of a file before it
deletes the old one, or a power cut would lose confirmed writes, and that takes room. Our own writes can't take that room, because the majority that confirms one keeps it.
Another program can. The erasure then waits, and `erasing` names the nodes. `a_purge_ends_although_most_of_a_shards_disks_are_full` is expected to fail.

## A file that holds the room

That was built in f6be37ee, and taken out again in a146d2cb. Each node kept a file of noise as large as the room that writes must leave, and deleted it once a purge lacked room.

- The test above passed, since its other program fills the disks only once.
- With a program that takes what is freed ten times a second, the purge still never ended. The file's room is free between its deletion and the end of the rewrite. To write into the file instead, every checkpoint and segment would have to live in space that was allocated beforehand,
  and a file system that copies on write promises not even that.
- Writes that fitted were refused, because the reserve's other checks saw the file as used (`writes_to_a_collection_of_smaller_files_leave_the_room_that_an_erasure_needs`). Seven tests of moving and emptying no longer reached their cases.
- Every node would write and keep over 128 MiB of noise plus the size of its largest file, even with no other program on its disk.

So the wait stays, and `erasing` shows it. A disk of the node's own rules it out.
