# One scheduler, and admission by one measured wait

Each node runs all CPU work of requests in short turns, and charges each turn to a key and a user. Each coordinator admits searches by how long
its own have lately waited, with no counts pooled between nodes, and sheds the heaviest users first. One health state for a node replaces
probation, trust and four kinds of doubt. [docs/load.md](../docs/load.md) explains the result on one page.

## The problem

[The door](the-door.md) counted searches, which differ a hundredfold in cost, and knew nothing of who sent them. Beside one user with 300 deep searches in
flight, 500 others missed over half of theirs. Scans took turns round robin, so in an overload all were late together. And
[most of a search's time](separate-machines.md) was spent waiting for cores that thin sweeps had taken.

RESULTS

## What is left, counted

Lines without tests, and named constants, in the files that do each job:

| | 005fbfd | now |
|---|---|---|
| admission and shedding | 731 lines, 41 constants | 751, 23 |
| threads, queues and shared sweeps | 632, 14 | 951, 14 |
| health, choice of replicas, hedges and their budget | 632, 23 | 558, 13 |
| pacing of packets | 89, 5 | none |
| a request's context and phases | none | 317, 1 |
| all | 2,084, 83 | 2,577, 51 |

**So it has fewer constants and mechanisms, but not fewer lines.** It does more: users, keys, weights, deadlines and phases. The relays' routes and
the probes of `cutoff::Dispatch` are as they were, and in neither column. The old count of about 4,000 lines and 143 constants took in more files than these.

## The scheduler

**Oldest first, unless you are over your share.** Plain fair queueing among users becomes round robin when each has one search, which is what made
them all late together. So each user may run 10 ms ahead of the fair share, and among those the oldest request goes first.

- Our first version raised the fair share whenever all who waited were over it, as WF²Q+ does. A user with one short request in flight is absent from the queue
  during its own turn, so each of its turns forgave everybody else's debts, and it got 5% in place of 25%. Now those who are over simply get what is left.
- To keep a user's long search from holding up the same user's short ones, we first counted a request as younger the more CPU it had had. Then 300 wildcard
  counts that came together shared the cores equally, and not one ended in ten seconds. Now a user's long requests queue apart, oldest first, and 32 end a second.
- **Oldest first made sweeps thin.** A search joins a sweep only after its first turn, which plans it. With one queue that turn came just before its own
  sweep, so nobody was there to share it, however long the queue. Sweeps now count as 150 ms younger than other work. Twice that was no better.

Three nodes of two cores at 3,500 searches a second, one run each, with switches that were never committed:

| | CPU ms a search | median ms | p99 ms |
|---|---|---|---|
| sweeps are never held beside idle cores | 1.65 | 32 | 254 |
| fetching rows may take an eighth of the cores (kept) | 1.37 | 31 | 263 |
| a twenty-fifth | 1.38 | 45 | 313 |
| on another machine: as kept | 1.41 | 54 | 342 |
| the scheduler's threads at nice 5 | 1.59 | 110 | 636 |
| they yield after each turn | 1.62 | 79 | 567 |

We had expected the last two to help, since async threads then get a core sooner. They did make refusals prompt in an overload, 15 ms in place of 110. But the refusals then took the cores
from the searches, and beside a bulk load 24% and 42% of the searches missed, in place of 0.1%.

The old allowance, which asked the operating system how long threads waited for a core, was deleted without a comparison of its own. The whole programs were compared.

## Admission

The limit is Little's law, from the coordinator's own rate, scaled by how far its searches' wait is from a target. A wait is a search's time less its own work.
Every coordinator sees the same wait after a few searches, which is why no pool is needed.

The old model of a cluster, with up to 400 coordinators, now runs the new policy (`scheduler/src/admission/model.rs`). Its cluster and loads are unchanged.
It and the tests on a narrow link found these, in this order:

| what went wrong | what was added |
|---|---|
| Behind a queue in the network every node looked silent, and its shards went to the back of the same queue: 623 of 1,000 served. | A round in which most nodes have yet to answer is patient. |
| One target for bursts and overloads either refused 7% at the highest rate, or made an overload's answers late. | The target and the patience fall as refusals become common. |
| A network that takes 450 ms looked like an overload that no limit could cure, and nearly all was refused. | The least wait is taken off first. It rises only by searches that ran nearly alone. |
| Searches that waited for a lost shard kept others out. | They stop counting after two goals. |
| At five times the rate, 400 coordinators each let in twenty before any ended, and nothing was served. | A bound on what the cluster takes in on no evidence. |
| Light users kept the mean wait low, so a flooding user's own searches were all late. | A user's own wait counts if it is longer. |

We also first left the wait for the log out of the signal, as the door had. On eight small nodes in an overload it was the longest phase, 600 ms, so it counts now.

**The constants were tuned on the model and the narrow link,** at last by a random search of about 400 settings. So passing those tests says less than the runs above, and the margins are thin: settings
close to ours fail one test or another. Two of the model's promises are weaker than they were:

- At the highest rate the door refused none. Now up to 0.02% are refused, with 100 or 400 coordinators, which judge by a handful of searches each.
- After a stall of 1.5 s the door refused none, and answered the backlog late. Now up to 10% of a 15 s run are refused. A stall of 0.5 s still costs none.

In the simulation (`sim/tests/load.rs`) a sweep costs one turn however many share it, which makes thin sweeps dearer than they are. Ordinary users at a third of the capacity
left a greedy one only 22 to 25% of what it got alone, so that test has them at a quarter.

**A client that sends again as soon as it is refused** would spend the cores on refusals. Beyond ten refusals for each search served, each further one holds them all back by 2 ms.

## Health and hedges

A node is healthy, suspect or down. The share of trust for a starved node gave way to a rest that doubles with each relapse, up to a second. The check that no search waits for, the
preferred replica for sweeps, the chains along the ring and the budget are kept as they were.

**Hedges still cancel.** One that races needs the proof to hold two attempts for a shard, and its model check to cover that. It was not built.
