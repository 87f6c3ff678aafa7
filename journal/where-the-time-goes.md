# Where the time goes

On 99 machines a search takes four times the CPU that their processors could need, and the machines are busy, so each must be given less to do.
The dense kernel and its transposing are 27% of a machine, and nothing else is over 6%. The slowest searches are those that queue behind a burst.

The full size is 2 billion documents on 400 machines. Their disks would need 108 GiB and ours had 24 free, and a request for 214 machines was refused. So this is **123 million documents on 99 machines** of four Zen 5 cores,
with six coordinators. It is [one run](a-million-documents-a-core.md#what-99-machines-showed), and `large_run times` prints the tables from its records.

| phase | the limit | half | 90% | the last | computing | kernel | disk | stolen | idle | why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Starting | | 1 s | 1 s | 1 s | 2% | 3% | 0% | 1% | 94% | |
| Loading: a machine's writes are acknowledged | 165 s | 303 s | 340 s | 387 s | 54% | 27% | 1% | 5% | 14% | Not a slower machine: they lost 6% to their hosts, and the others 5%. They probably waited for their shards' replicas. |
| Its replicas have caught up and merged | 165 s | 378 s | 507 s | 526 s, and still busy | 38% | 20% | 1% | 4% | 37% | More work left: five machines had fallen up to 4 GB behind, and large merges begin only after the load. |
| A search, at 2,100 a second | 0.33 ms of each node's CPU | 217 ms; 1.38 ms of CPU | | the slowest 1%: 989 ms | 62% | 15% | 0% | 4% | 19% | A burst: 96% of the slowest came in two seconds, and queued for 540 ms. |

The shares are from each machine's `/proc/stat`, until 90% had finished. The kernel's share holds the sending, which the profile below takes apart. The long tails are 47 s and at least 19 s.

## The limits

**A search.** [The vector side](a-quarter-node.md#the-case-and-its-limits) needs 0.25 ms for a node's 1.24 million documents: multiplying, streaming the planes, rotating and reading. A node of 99 reads twice the rows of one of 200, which adds 0.05,
and keywords need about 0.03. Four cores could then serve 12,000 a second. We served 2,100: 4.2 times the limit's CPU, on 72% of the cores. One search alone could take about 10 ms, for four round trips and one pass at memory's speed.

**Loading.** This is no limit of the hardware, but our own cost on one machine: 177 µs for each of a node's 3.7 million documents, on four cores. The rest is the loader, which ran on the same cores, the network, the parts on disk and the merges.

## A search's wait

| mean ms | in all | admission | snapshot | statistics | scan | of those, network | of those, queue | of those, work |
|---|---|---|---|---|---|---|---|---|
| Typical | 217 | 1 | 41 | 7 | 158 | 80 | 41 | 3 |
| The slowest 1% | 989 | 79 | 86 | 66 | 770 | 118 | 540 | 5 |
| Typical keywords | 144 | 0 | 39 | 1 | 85 | 73 | 14 | 3 |
| Typical vector | 314 | 0 | 39 | 0 | 256 | 61 | 65 | 2 |
| Typical weighted sum | 382 | 0 | 39 | 86 | 238 | 123 | 98 | 5 |

The network's time includes the wait for ticks. One second in five has 3,100 searches, and the saturated cluster serves 2,700. One of the five bursts left a far longer queue than the others, and we don't know which machine held it.
The six machines that lost 20 to 48% to their hosts were idle for 11 to 25% of the time, like the others, so the rota had given them less.

## A busy machine

This is `perf` on one machine for 10 s, at 2,400 a second.

| | % |
|---|---|
| The dense kernel | 21 |
| Transposing | 6 |
| The pairs that go on, the full codes and the exact scores | about 18 |
| Keywords, plans and the rest of the turns, with no function over 1.2 | about 26 |
| The kernel's part of the turns: locks, faults and the page cache | 8 |
| Async threads, with their sending | 8 |
| Reading the disk, 32 MB a second | 3 |
| The network's tunnel | 2 |
| Idle | 7 |

From 1,500 to 2,100 a second, a node's use rose by only 0.38 cores. So about 1.5 of its cores go to what doesn't grow with the rate, which is mostly the passes, and a further search costs 0.66 ms.

## What stands in the way

- **The quarter of the searches that have a vector and no filter take over half of the CPU,** at 1.7 ms or more each. Their kernel runs near its multipliers' rate, and [seeds did not raise the cutoff](a-quarter-node.md#what-failed) in time to shorten it.
- **The rest is flat.** Each change that we could think of is worth 1 to 4%.
- **Bursts cost a fifth of the rate,** since the queue that one leaves must end within the second.
