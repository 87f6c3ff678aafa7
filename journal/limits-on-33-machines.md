# Limits on 33 machines

**On 33 machines at 70% of their highest rate, faults, loads and floods now cost under 1% of the searches. A split still costs 12 to 19% of them, after two cures.**
At 1.1 times that rate 1.2% are late, where the target is 1%, and small writes starved. Every sampled answer was right, and no write was lost.

## The question

**On separate machines whose files are well beyond their memory, does a cluster hold 70% of its highest rate through a split, a bulk load, a dead node, a failing coordinator and one user's flood, and does it refuse what is beyond that rate?**

One machine can't answer it. Its nodes share a page cache, a disk and their cores, so a slowed node frees time for the others, and 33 busy nodes need 132 cores.
A split [collapsed on separate machines](a-day-on-thirty-machines.md), and never did so on one.

| trial | must be |
|---|---|
| A split that begins by itself | Under 1% of searches and writes miss, and it ends |
| A bulk load, also with one slow replica | Parts are bounded, and no other collection's write is refused |
| A slowed or lost leader or coordinator | Under 0.1% miss |
| A killed, paused or slowed machine with shards, and one that stays dead | The same. [On 48 machines](pilots-on-48-machines.md) 0.87% missed, where 0.9.0 had 0.04% |
| 1.1 times the highest rate | Under 1% are late, and 90% of the highest rate is served |
| One user's 600 deep searches, or batches | Under 1% of the others' searches miss |

We also look for searches that are refused while cores idle, as they were on the 48 machines.

Coordinators begin at 33 nodes, so that is the cluster: 27 machines of four cores with shards, and six that coordinate, of which five vote. Two more send the requests.
A ballast leaves each machine with shards 4 GiB for about 8 GB of files, and twice those in the split. The collection begins with 27 shards, and splits into 108.
Each trial follows a quiet window at the same rate, and stolen time is recorded, since the hosts vary.

It runs twice: first to find the causes, and then with the cures.

## What they showed

The question was committed in dc795b58, before the start. Both clusters were AMD EPYC of Zen 5, whose hosts took under 1% of their time during searches, and up to 3% in the first split.
They held 15 million documents, and took the default mix from 6,000 users, with 100 small writes a second. The programs had no LTO and no profile.
*Before* is f98c6ccd. *After* is 0b4dd75b, with [paced splits](a-split-that-pays-for-its-time.md), [paced loads](a-load-at-the-pace-of-its-slowest-replica.md), and new rules for [floods](floods.md) and [overloads](slight-overloads.md).
Each cell is one run, and [the tables](../benchmarks/results/33-machines) have every window. No quiet window missed over 4 searches.

| searches that missed, on 108 shards | before, at 1,470 a second | before, at 2,150 | after, at 2,230 | target |
|---|---|---|---|---|
| The highest rate, measured just before | 2,100 | 3,070 | 3,180 | |
| A machine with shards killed; paused; slowed, of 29,000 to 45,000 in 20 s | 1; 0; 0 | 0; 0; **422** | 0; 0; 1 and 0 | 0.1% |
| A coordinator, likewise | 2; 0; 0 | 3; 3; 0 | 2; 0; 0 | 0.1% |
| The leader, likewise | 0; 0; 0 | 1; 0; 0 | 1; 0; 0 | 0.1% |
| A machine dead for 400 s, and its replicas rebuilt | none of 589,056 | | | |
| A machine back with an empty disk, and ready in 33 s | | | none of 156,782 | |
| 600 deep searches | 0.014% | 0.36% | 0.015% | 1% |
| 600 batches of 20 | 0.06% | **16%** | 0.72% | 1% |
| 1.1 times the highest rate for 30 s: late | **3.0%** | **4.6%** | **1.2%** | 1% |
| The same: served in time, of the highest rate | 99% | 95% | 96% | 90% |
| The same: small writes with no answer in 10 s, of 3,000 | **39** | **37** | **222** | |
| A bulk load; with a slowed replica | 0; 1 | | 10; 15, of 134,000 | |
| The same: small writes that failed, of 6,000 to 8,000 | **342; 216** | | 0; 0 | none |

**The first column is too kind.** The highest rate rose from 2,100 to 3,070 within 20 minutes, on the same files, and we don't know why. So its later trials ran at about half of the highest rate, and the dead machine was tried only there.

**Small writes starved in the overload.** They waited for 5 to 19 s in the fair queues of the nodes with shards, since one name sent them all, and had the share of one user among hundreds. Nodes have since kept a reserve of turns for small writes (df023d2f), which did not run on these machines.

**The 422** came in four seconds, 5 s after the machine was slowed. Meanwhile a coordinator lost its direct links to nine nodes, for a reason that we didn't find, and the late searches had waited about a second for the network. So we doubt that the slowed machine caused them.
Another 67 were late in that way with no fault. The 0.87% of [the 48 machines](pilots-on-48-machines.md) did not return, but these hosts were quiet, and 0.9.0 had no turn.

**No search was refused on idle cores.** In every window with refusals, the machines were busy for 3.2 to 3.6 of their 4 cores. They were busy for 3.1 at 70% of the highest rate already, since thinner passes cost more for each search.

### A load that runs free

Searches slow a load to 17,000 documents a second, which even a slowed replica keeps up with. So these had only 100 searches a second, for 70 s.

| | documents a second | the slowest replica's lag, in writes | its parts | small writes refused |
|---|---|---|---|---|
| Before, with a slowed machine | 50,000 | 1,145 and growing | 1.1 GiB and growing | 116 |
| After, with a slowed machine | 31,000 | at most 64 | 0.6 GiB | 0 |
| After, with none | 60,000, and then 30,000 | at most 59 | **1.2 GiB and growing** | 0 |

In the last row one machine was slower by itself, and held the load to half of its rate. Its parts grew although its lag didn't. Since dda3bf1c a load also waits for checkpoints, but this trial was not repeated with that.

### The split

| 27 shards into 108 | highest rate; the rate held | missed | the worst 10 s | it took |
|---|---|---|---|---|
| Before | 1,460; 1,000 | **16%** | 79% | 7 minutes |
| Paced, in 5d5d2239 | 3,270; 2,290 | **19%** | 37% | 9 minutes |
| With smaller reservations too, as in cebb9104 | 2,680; 1,875 | **12%** of its first five minutes | 26% | It was given up after six |

The first row's machines were slower, and some were still merging. In those two rows the traffic paused once, for 10 to 30 s, and the last few replicas were copied without any.

**Before, the copies did the harm, and not the dividing.** That made 0.2% late. Then nearly every child crossed the network to its new holders, and the async threads went from 19% of a machine to 30%. The cores waited for the disk for 2% of the time.

**Pacing halved the worst moments, and cured nothing.** In the last two minutes most nodes had no work left, and still 9 to 26% were refused. The split held 0.8 GiB more of each node's 4, and searches read from the disk 40,000 times a second on each, where they had read 16,000 times.
A GiB less of ballast took refusals only from 27% to 19%, but it left the nodes' limits as they were. Once the parents were gone, a third missed for five seconds, and then none at the same rate.

**The second cure did not hold either, and its run was untidy.** It had a third load of the same machines. The leader put the split off for four minutes, for lack of 2 to 10% of the memory that it wanted, and none of 431,534 searches missed meanwhile.
We restarted all nodes with limits of 4.25 GiB, not knowing that it had just begun. It went on, and the record begins 45 s after that restart. The median node reserved 0.3 to 0.7 GiB, where it had been 1 to 1.3.
But its memory still rose from 1.9 to 2.8 GiB, and its disk reads doubled. When under half of the replicas were ready, a quarter of the searches were being refused.
A minute after that record, the collection had 27 shards and was not splitting. A split that began by itself is given up when memory runs short, but we had no log of that minute.

**What stands in the way** is that the children are in memory beside their parents until the last one is ready. They could stay unopened until then, or the parents could be replaced one by one. Neither has been tried.

### Answers and writes

All 1,217 sampled answers of the first two loads equalled the reference. Those of the third were not checked. All 393,987 writes that the records have as acknowledged were read back.

## Where the time went

| loading 15 million documents | half of the machines | 90% | the last | computing | kernel | stolen | idle |
|---|---|---|---|---|---|---|---|
| The first cluster | 203 s | 239 s | 255 s | 61% | 27% | 4% | 7% |
| The second | 119 s | 136 s | 147 s | 58% | 27% | 4% | 11% |

The machines were busy, so the limit is their CPU: with no idle or stolen time and no tail, the second load would take 115 s. The last tenth idled for 20% of the time, so they were waiting for other replicas.

| mean ms | in all | admission | snapshot | scan | of those, network | of those, queue | CPU on all nodes |
|---|---|---|---|---|---|---|---|
| After, at 2,230 a second with faults: typical | 81 | 0 | 10 | 62 | 39 | 10 | 29 |
| Its slowest 1% | 464 | 0 | 28 | 377 | 162 | 153 | 41 |
| Before, in the split: typical | 225 | 0 | 9 | 197 | 67 | 97 | 47 |
| Its slowest 1% | 1,254 | 94 | 9 | 920 | 636 | 484 | 150 |

In the first of those, machines with shards computed for 61% of the time, were in the kernel for 17%, waited for the disk for 1%, and idled for 21%. Coordinators idled for 57%.
A saturated cluster spent 29 ms of CPU on a search. At that cost the 108 cores with shards would serve 3,700 a second, and 3,180 is within a sixth of that. The slowest searches came in the bursts, and waited for cores.

## Our own mistakes

- We measured the highest rate once, and trusted it for 20 minutes.
- One machine's clock was ahead, so the leader's successor took itself for the victim too. Two voters died at once, and no search missed. Victims are now chosen a second earlier.
- We gave the last cluster back without fetching the logs of the split's end.
- The batches' client gives up after 10 s, and most batches ended so. One that waits may be kinder.

The runs took 237 core-hours.
