# One budget for all backlogs

The writes that absent and slow replicas lack share an eighth of the smallest node's memory, and a quarter of each holder's free disk.
When they exceed that, their holders cut the longest queues to one length with the command `Trim`. A replica that then lacks a write copies its shard, as before.

## The problem

Each shard kept 4,096 writes and 4 GiB for a straggler, and 12,288 and 16 GiB during a copy or a split. Every node has every queue, at about 200 bytes
a write, and a snapshot has it twice more. A holder also lists a part and a note. These figures are worked out, for 400 nodes of 16 GiB and writes that touch every shard:

| | queued writes before | on every node, at 640 bytes | now |
|---|---|---|---|
| One node is dead, with 12 replicas | 49,000 | 30 MiB | The same, since it fits |
| A zone is dead, so all 1,600 shards wait | 6.6 million | 3.9 GiB | At most 2,080 a shard, in 2 GiB |
| 400 shards are split into 1,600, and wait | 25 million | 15 GiB | At most 1,660 a shard, in 2 GiB |

A day's absence changes none of that. With a dead zone, a node's 12 replicas could also keep 48 GiB of parts, whatever room was left.

## Options

- **Divide the fixed limit by the number of shards.** With 10,000 matters, the one that is busy would keep a few writes, and its returning replica would never catch up.
- **Send a smaller limit with each report,** which needs no new command. But only a shard with a new checkpoint is reported, so the queues of matters that have
  gone idle would stay. Either they add up beyond the budget, or they leave the busy shards nothing.
- **Let the leader trim.** It doesn't know the holders' disks.
- **Each holder works out one length for all queues,** at which they fit if the shorter ones stay as they are. This was chosen. The log has each node's memory limit, so a small
  node without replicas counts too. A queue is cut to three quarters of that length, so that it is not cut at every write.

The old limits remain as ceilings, since a queue refuses writes at 16,384, and beyond some length a copy is quicker than a replay.

## What the budget never takes

- A write that no majority has saved, as before. A healthy cluster's queues are therefore bounded only by its checkpoints, every 20 s.
- What a live replica may simply have put off applying: 128 writes, or the size of one checkpoint.
- What a live replica of a child needs. A split ends only when no replica of any child is behind, and with thousands of children that moment would never come.
- What the trimming node has not saved itself. A node that is behind with a full disk would otherwise force itself into a copy for which it has no room.

A replica whose copies keep being outdated slows its shard's writes, now by the shard's share instead of the ceiling.

Nothing is trimmed for the budget below version 8, so the ceilings alone apply during the upgrade from 0.9.0.
