# A load at the pace of its slowest replica

A coordinator asks each node that it loads how far it has got, and holds large writes back while one is a few seconds behind.
It waits only for a node that answers, advances and gains on the load. No write is refused for this, and small ones never wait.

## The problem

A write needs a majority, so a load went at the pace of the second-fastest replica of each shard. On [99 machines](a-replica-that-is-behind.md) five fell up to 4 GB behind, and their peers kept all those parts.
[The budget for backlogs](one-budget-for-backlogs.md) bounds that only at a quarter of the disk, and then costs the laggard a copy.

## Options

| option | against it |
|---|---|
| The laggard has its peers pause new parts, as one does whose copies keep being outdated | That stops small writes too, and refuses what would wait for over 250 ms. A waiting part also fills the holder's room for other collections' parts. |
| The coordinator reads the lag from the log's reports | A report follows a checkpoint, so it is up to 20 s or 64 MiB old for each shard. It can't tell a stuck replica from a slow one. |
| A limit on the lag in bytes or writes | No number suits both 12 large shards and 10,000 small ones. Time does. |
| **The coordinator asks, in rounds of 1.5 s** | It needs a new message, and so version 8. A healthy node gets one more call in each round, from each coordinator of a load. |

## Wrong guesses

- **Only serving replicas counted at first.** A replica that misses the first parts of a new collection is still starting, and was 200 writes behind before anybody waited. So any open replica counts.
- **That made a lone large document wait** for a node that was replaying after a restart. So 2 MiB in 9 s pass in any case.
- **A node first had to show progress in each round.** The load ran freely meanwhile, which doubled the round and made a replica at a fifth of the speed look hopeless. Progress is now remembered for 4 s.
- **Applying was taken for keeping up.** A real node that ran for 45% of the time stayed within 16 writes, but its checkpoints have a low priority, and what it had not saved filled its memory.
  So a replica with three checkpoints' worth of unsaved writes, or half that on a short node, answers with its last saved write.

## On separate machines

A model loaded 108 shards on 27 machines for 70 s, beside 100 searches a second. Each figure is from one run, on different hosts, and came before replicas answered with their saved writes.

| one machine at a quarter of its speed | before | after |
|---|---|---|
| Its lag, in writes | 1,145 and growing | 33 to 64 |
| Its parts | 1.1 GiB and growing | 0.6 GiB |
| Documents a second | 50,000 | 31,000 |

**It also costs where no machine was slowed.** That load began at 60,000 a second, and one machine that happened to be slower held it to 30,000. Its parts still grew to 1.3 GiB, since it was behind with its checkpoints.

## At the target's size

With 400 nodes that all coordinate a load, a healthy node is asked 270 times a second, which is no more than it gets parts. One that is waited for is asked five times a second by each.
A dead node is never waited for, however long it stays away.
