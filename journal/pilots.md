# Pilots

**A few nodes scan first, and the others get their cutoff with the request. That leaves 0.86 of a full node's CPU, and costs a search one more wait.
On a real cluster the wait cost more than the CPU was worth, so they are [off](#why-they-are-off).**

## The problem

The profile of a full node looked flat, but one cause was spread over most of its rows: the cutoff came late. A node scouted for a cutoff of its own,
swept its first slices under a weak one, sent reports, was woken for each answer, and parked for the last. A keyword scan got no cutoff at all,
since each node guessed other statistics. With the final cutoff handed over beforehand, the mix took 0.79 of the CPU. That is the most that any such scheme can gain.

## The design

- **Who.** The square root of the number of nodes, evenly spaced from a random one on. A trial had found no difference between one in 8, 16 and 32 of 400 nodes.
  A sixteenth would leave 48 nodes with three pilots, and no room for a straggler. The root gives 6 there and 20 of 400, with no special case.
- **The cutoff.** Ids are hashed, so the winners among the shards that have ended are binomial, with no design effect. The cutoff is just below the hit at that tail, and too high 5 times in 10,000.
  Results are kept by shard, so a pilot that is repeated, hedged or retried counts once. A cutoff that was too high is repaired by quotas, like a streamed one.
- **Keywords.** The pilots guess by themselves. Their shares then make one guess, their hits are scored again under it, and the others scan with it (`Scoring::Shared`). `Rescorer` and `prove` are unchanged.
- **When the others go.** Once four fifths of the pilots have ended, where one that leaves a probe unanswered counts as ended. Once half have, the rest get as long again. The limit is 600 ms.
  A node that fails meanwhile is not asked.
- **Pilots go outside the ticks,** in packets of their own, since a tick and its reply could take 90 ms. They are left out of the timing of stragglers, as they have more work than the others.
- **Only on busy nodes.** The median node of some round must have queued for 20 ms in the last 10 s. Tiny scans never queue, so a cluster of tiny shards has no pilots.
  That matters: forced on 36 local nodes of 8,000 documents, with 16 clients, they saved no CPU that showed through the noise, and most runs had a lower rate.

## What they gain

`one_of_many` on four cores of a busy Intel Xeon (Emerald Rapids) with VNNI, 5 million documents, and 128 to 512 searches in flight. The two ways took turns in one process, and each
figure is the CPU with pilots over that without, in one pair of turns. The machine's own speed wandered by half. The pilots' own scans and the repairs are included. Every scan was checked.

| as one node of 400 | median | quartiles | pairs |
|---|---|---|---|
| **The default mix** | **0.86** | 0.79 to 0.91 | 30 |
| The mix, as one of 48; of 25 | 0.86; 0.84 | 0.83 to 0.89; 0.83 to 0.88 | 10 |
| Keywords, top 10; top 1,000 | 0.73; 0.76 | 0.69 to 0.74; 0.73 to 0.79 | 10 |
| Keywords in a matter | 0.84 | 0.82 to 0.89 | 10 |
| Vector, top 10; top 10,000 | 0.85; 0.88 | 0.73 to 0.89; 0.70 to 0.96 | 10 |
| Vector in a matter | 0.71 | 0.67 to 0.76 | 10 |
| Sum, top 10, still scouting | **1.04** | 0.98 to 1.06 | 10 |
| Sum, top 10; top 1,000, with no scout and fewer best texts under a cutoff | 0.86; 0.78 | 0.82 to 0.89; 0.74 to 0.81 | 14 |
| The same in a matter | 0.76 | 0.75 to 0.79 | 14 |

Only the last two rows have those changes to sums. A sum's seeds had given it a better cutoff than pilots do, so pilots alone gained it nothing.
The pilots' cutoff for a top 10 lies near rank 125, so a node reads 2.0 full vectors for a search of the mix, where it read 1.5.
The played pilots know the statistics, so the keywords' rows lack the margin below.

## The margin of a shared guess

A cutoff in guessed scores can fail in a second way: the floor is widened for the guess's error, and may then pass the k-th hit. So it is lowered by two standard deviations of the terms' weights.
These are shards that scanned again for each search, on 36 real nodes of 8,000 documents, whose guesses are far poorer than full nodes' would be. Each is one run of 1,000 to 3,000 searches.

| top | 10 | 100 | 1,000 | 4,000 |
|---|---|---|---|---|
| No pilots: each node's own guess | 0.06 | 0.19 | 0.64 | 1.41 |
| Pilots, no margin | 0.29 | 0.36 | 1.04 | 1.97 |
| **Pilots, two deviations** | **0.03** | **0.04** | **0.18** | **0.26** |

## Why they are off

[48 machines](pilots-on-48-machines.md) had a quarter of the goal's documents each, on hosts that took up to half of some machines' time.

- **No gain showed.** The highest rates with and without pilots overlapped, while the median was 60 to 100 ms higher with them. The slowest machines and the latency goal set the rate, and the other nodes had CPU to spare.
- **One build collapsed.** It also had [rarer passes on contended cores](bursts-of-deep-searches.md). With pilots it held 895 and 637 searches a second, and refused more while a third of the cores were busy. Without them it held 1,695.
  We suspect that a search was held in both waves, and that admission took those waits for an overload. We did not trace it.

Our first answer was to give pilots only to collections of 12 GiB a node. But that would have turned them on just where no real cluster had run them, and where passes take longer still. So `PilotSettings::is_on` is false.
The played pilots of `one_of_many` could show neither fault: they have no admission, no slow machines and no network.

The next trial should have nodes of the full size, which one replica would fit on those disks. It should also try pilots only for keywords and matters, which gain the most and are seldom held.

## What was considered and not built

- **A short limit on the wait,** such as twice a round's usual time. Nodes serve the oldest search first, so in a burst the pilots queue and the others don't. All searches would then
  fall back to streaming, which costs more, just when CPU is short, and so would keep the queue long.
- **Asking the others for their statistics while the pilots scan.** Keywords would need no guess, but each node would pay for a second visit, which is a third of a keyword scan.
- **A bolder cutoff.** A miss chance of 1% would move it from rank 125 to 75, and its repairs would be the whole p99.

## What stays

Nothing could be deleted. Streamed cutoffs, seeds and scouts still serve idle clusters, small ones, searches of several collections and watched searches. The pilots themselves scout.

## Tests

`protocol`'s `pilots`, `hostile`, `model_check` and `one_round` lose, delay, repeat and forge pilots, their cutoff and their guess, and let a pilot boast of another snapshot's hit.
`node`'s `searches/pilots.rs` does so on real nodes. The simulation gives a third of its scans pilots and forges their cutoffs, and its test of load slows and pauses one.
