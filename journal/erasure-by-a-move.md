# A replica that has no room to erase a purge is moved away

If a replica has made no progress with an erasure for 30 seconds, the leader asks its node whether it has room. If it has none, the leader moves the replica to
a node that has, and the full node then deletes the files, which takes no room. If no other node can take it, the content stays and `erasing` names the node, as before.

## The problem

An erasure rewrites a file, so it needs room, and a node must follow the writes that its peers accept. [Two cures](bugs/archives-and-purges/bug-c-erasure-without-room.md) had been built and undone.
Keeping the room lost a write in the simulation. Letting the node give up its replica deleted an intact copy without the log's leave, and left the shard a replica short.

## Options

| option | why not |
|---|---|
| The node says in the log that it can't erase | It needs a new command and a field in the state, for a fact that goes stale as soon as a file is deleted. |
| Move every replica whose erasure is late | A large shard may need minutes on a healthy node, and a copy costs more than the erasure. |
| **The leader asks, with the question that it puts to the targets of moves** | No message, rule or stored field changes, so it also works during an upgrade. |

A move is already safe: it ends only when the new set of replicas has every write, so the shard is never short of one. The planner makes it only while all the shard's
nodes are alive, and only to a node that doesn't put more replicas on one machine or in one zone. A late erasure that is reported is a smaller harm than a lasting loss of safety.

A node that can't take writes counts as full, although it might just have room for this erasure. Together with 30 seconds without progress that is good enough, since a needless move only relieves a full disk.

## What is left

A cluster with as many nodes as replicas has nowhere to move to. That is what `a_node_with_less_disk_than_its_peers_keeps_the_room_that_an_erasure_needs` stages. [Emptying the replica](erasure-by-emptying.md) cured that later.
`a_replica_that_has_no_room_to_erase_a_purge_is_moved_to_a_node_that_has` covers one, two and three replicas beside a spare node.
