# A node that copied a shard passed its memory limit, and again at each start

**How it showed.** A node of 128 MiB beside peers of 1 GiB lost its disk, copied their shard, and used 319 MiB. After a restart it used 310.

**Found by.** A model that tested the core under faults.

**Cause.** A copy only checked that the node was below 90%, and was then opened whole. At a start, a node opens all that it has held under the same limit.

**Fix.** Before a copy is installed, the node reserves what the shard's replicas have reported, and one byte for each that the files have grown since. That may fill the whole limit.
If it doesn't fit, the node notes on its disk that its replicas were accepted under a higher limit. It then opens only those that fit, as after [a lowered limit](bug-e-lowered-limit.md), until all of them serve.
Opening every copy that way could keep a full node from getting its own replicas back, since those estimates are high. The tester's node now uses 31 MiB.

**Tests.** `a_node_opens_no_copy_that_only_its_larger_peers_have_room_for`. `a_full_node_gets_its_replicas_back_from_peers_with_the_same_limit` guards the other side.

**Cost.** Such a replica stays closed until there is room, and its shard has one fewer that serves. A purge of that shard doesn't end meanwhile, and `erasing` names the node.
