# C: Purged content stays on a disk that has no room to erase it

**How it showed.** One node's disk was smaller than its peers', and it had to follow their writes. Or another program or a copy had filled it. The content stayed there until the disk grew.
No node serves it, and `erasing` names the node.

**Cause.** An erasure needs its purge saved, with all writes before it, and then room for one more file. No room that is kept can be enough for that, since the
writes before the purge have no bound.

**Fixed only where another node has room,** [by a move](../../erasure-by-a-move.md). Before that, two cures were built, and both were undone.

- *Keeping the room.* A replica that lacked it kept serving its peers' writes, but neither stored the parts that it fetched nor wrote checkpoints, unless a purge, a move or
  the majority needed them. The simulator's `shortages` then lost a write at seed 7, and passed with only that change switched off. One node came back with an old disk
  and a second lost its own later, so the first had to store what it fetched, to be one of the write's copies again.
- *Giving the replica up.* After five minutes without room, it deleted its files and copied a peer, once a majority of the others had proved their copies sound. That passed
  1,200 seeds, and took the content off the disk. But `erasing` still named the node, a replica that the majority needed still kept the content, and the shard was a
  replica short for as long as the disk stayed full. Above all, a node would delete an intact copy that [the log doesn't tell it to](../../../docs/explanation/safety/writes.md).
  A late erasure that is reported is the smaller harm.

**Test.** `a_node_with_less_disk_than_its_peers_keeps_the_room_that_an_erasure_needs` is expected to fail.
