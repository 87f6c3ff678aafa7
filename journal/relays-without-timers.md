# Relays without timers

A link no longer waits for frames to gather: its sender yields once to the tasks that are ready, and sends what there is. At a
light load the median search on 40 nodes fell from 33 ms to 11 on one machine, and from about 60 to 35 on separate ones. The highest rate
did not suffer on one machine, but fell by a sixth on virtual machines whose packets go through a tunnel.

## The problem

[The budget of packets](relays.md) made a busy link wait up to 20 ms, and a search crosses twelve. By arithmetic that was 120 of a
search's 210 ms on 400 machines. Admission also read the delay as load.

## What was compared

One program had switches for all of these. They are in b08e14f, though they were measured on the code of about 2ee89a2.

- **Paced:** the grid with the old budget.
- **At once:** a batch is taken as soon as there is a frame.
- **Grid:** the same, after one `yield_now`. Tokio then first runs the thread's other ready tasks and polls for input.
- **Hubs:** with the yield. Each column has one fixed relay for all coordinators, so its links to the column carry every search.
- **Direct:** with the yield, and no relays.

## On one machine

All ran on one quiet AMD EPYC of 32 cores, with two async threads a node, the load generator beside them, and the default mix. Each node had
2,000 small documents, so that nearly all the cost is messages. There were three runs of each in turn, of 2.5 or 3.5 s, and no search was missed.
CPU is of all nodes, for one search.

| 10 nodes on 12 cores | median at 2,000 a second, ms | p99 | CPU, ms | searches a second, 256 in flight |
|---|---|---|---|---|
| paced | 24 to 27 | 48 to 54 | 3.28 to 3.35 | 5,290 to 5,690 |
| at once | 10 to 11 | 34 to 51 | 3.55 to 3.67 | 5,100 to 5,710 |
| with the yield | 8 to 10 | 24 to 30 | 3.61 to 3.79 | 6,180 to 6,470 |

| 40 nodes | median at 600 a second, ms | CPU, ms | median at 2,000 | p99 | CPU | TCP segments | searches a second, 256 in flight | CPU |
|---|---|---|---|---|---|---|---|---|
| 005fbfd | 32 to 34 | 18.1 to 19.1 | 51 to 66 | 100 to 210 | 9.9 to 10.4 | 48 | 2,930 to 3,500 | 7.1 to 7.8 |
| paced | 33 to 35 | 20.9 to 22.5 | 64 to 100 | 207 to 420 | 10.9 to 11.5 | 48 | 2,300 to 2,850 | 9.1 to 10.4 |
| **grid** | 11 to 14 | 20.4 to 21.9 | 32 to 91 | 181 to 313 | 11.5 to 12.2 | 73 to 90 | 2,440 to 2,890 | 9.5 to 10.4 |
| hubs | 11 to 12 | 20.1 to 21.1 | 28 to 55 | 151 to 390 | 11.4 to 11.9 | 68 to 77 | 2,620 to 3,100 | 8.6 to 9.4 |
| direct | 11 | 18.2 to 19.1 | 30 to 32 | 185 to 225 | 11.6 to 11.8 | 81 | 2,840 to 2,990 | 9.1 to 9.4 |

The worst figure of nearly every range is from the second round, in which the host took 146 CPU seconds from the machine.

**The first two rows differ by a fifth at the highest rate, and that is not the timers.** The program had by then gained [tagged messages](formats.md),
timings for each attempt and many features. Its profile was flat. All of serde, JSON included, was 6% of it, and allocation 11%.

## On forty machines

Each was a virtual machine with two Zen 5 cores and 30,000 documents of 768 dimensions, in 40 shards of three replicas. A further machine sent the default mix
and 200 writes a second. Their traffic goes through a tunnel that uses their own cores, so a packet costs more than on a real network; CPU below leaves the
tunnel out. There were only two runs of each, of 5 s, and both are given. No search was missed. Answers were not checked in these runs or in those above.

| | median at 1,000 a second, ms | p99 | CPU, ms | median at 2,200 | p99 | CPU | searches a second, 512 in flight |
|---|---|---|---|---|---|---|---|
| 005fbfd | 58, 66 | 127, 191 | 25.0, 27.0 | 91, 111 | 201, 305 | 16.1, 16.5 | 3,588, 3,259 |
| paced | 55, 66 | 125, 151 | 26.4, 25.5 | 82, 103 | 169, 282 | 17.5, 16.9 | 3,813, 3,423 |
| **grid** | 34, 35 | 85, 117 | 26.3, 27.2 | 96, 107 | 253, 286 | 17.2, 17.7 | 2,851, 3,187 |
| hubs | 44, 52 | 154, 176 | 24.1, 24.0 | 114, 126 | 331, 323 | 15.6, 15.8 | 3,095, 3,022 |
| direct | 41, 37 | 150, 100 | 24.6, 24.7 | 107, 126 | 388, 356 | 15.6, 15.8 | 2,779, 2,805 |

## Why the grid, with the yield

- **Against pacing** it is a real trade. Pacing wins only near the highest rate, on small shards, where packets are expensive. It loses at every lighter load, and
  its delay grows with the cluster. On full shards the scans are the cost, and packets a small part of it. If a real network proves as expensive as the tunnel, look here first.
- **Hubs** took a tenth less CPU on separate machines, and were the better design on one. But every search waits for every hub, and a hub with two cores is a busy
  machine: the median rose by a fifth to a half. A hub's work also grows with the root of the cluster's size, where a relay's on the grid does not.
- **Direct** was no better on separate machines, so relays still begin beyond 32 nodes.

A relay still passes frames on unread, and keeps nothing of a search. So the proof is as it was, and so is [what happens when one fails](relays.md#when-a-relay-fails).
A fault run on nine relaying processes without timers, with 29 faults in 45 s, found no breach.

## Wrong guesses

- We expected batches to grow by themselves once cores were short, and so the highest rate to hold. On one machine they did: at 2,000 searches a second a search
  took 90 segments or fewer, against 144 at 600. Pacing still took half as many, and with a tunnel that decides the rate.
- We expected the yield to save packets at a middling load. It saved none there, and showed only at the highest rate, as a sixth more searches.

## Not done

- The two designs were not compared on 400 machines, so the 120 ms is still arithmetic.
- The tree of followers is still paced, which spares the leader. The pauses between reads of the log [went later](the-slowest-node.md).
