# A node that copied a shard passed its memory limit, and again at each start

**How it showed.** A node of 128 MiB beside peers of 1 GiB lost its disk, copied their shard, and used 319 MiB. After a restart it used 310.

**Found by.** A model that tested the core under faults.

**Cause.** A copy only checked that the node was below 90%, and was then opened whole. At a start, a node opens all that it has held under the same limit.

**Fix.** Before a copy is installed, the node reserves what the shard's replicas have reported, and one byte for each that the files have grown since. That may fill the whole limit.
If it doesn't fit, the node lists that replica in `data/large-copies`. It opens such a one after the others, and only if it fits, as under [a lowered limit](bug-e-lowered-limit.md).
Opening every copy that way could keep a full node from getting its own replicas back, since those estimates are high. The tester's node now uses 31 MiB.

At first the whole node then acted as if its limit had been lowered. A model that tested the fix found that a restart could leave closed what had served before
(`a_copy_that_does_not_fit_keeps_no_other_replica_closed_after_a_restart`).

**Tests.** `a_node_opens_no_copy_that_only_its_larger_peers_have_room_for`. `a_full_node_gets_its_replicas_back_from_peers_with_the_same_limit` guards the other side.

**Cost.** Such a replica stays closed until there is room, and its shard has one fewer that serves. A purge [empties it](../archives-and-purges/bug-unfitting-copy-holds-up-a-purge.md).
