# A day of review on thirty machines

With a collection for each matter, thirty cores served 1,400 requests a second of a law firm's day. The same documents in one collection served a sixth of that, since each request then pays for all 120 shards.
So a firm should give each matter a collection, as the manual says. At a million documents a core, larger merges doubled the rate of the default mix, which is still a sixth of the target.

## The questions

1. **What does a day of review cost when one collection is spread over separate machines?** Every search of a small matter then visits 120 shards, and a page takes several rounds.
   On one machine the messages are nearly free, so it can't show this.
2. **What does a collection for each matter save?** The same documents then lie in 2,000 collections, of which the largest must split while they are loaded.
3. **Did larger merges raise the rate at [a million documents a core](a-million-documents-a-core.md)?** This is the one further run that may confirm that cure.

The cluster is the same as before, since ticks begin at 33 nodes: 30 machines of one core, and three coordinators. The day has 12 million documents with vectors and a million tags, so that both layouts can be loaded in turn.

## The predictions

| | CPU of a search, in all | highest rate |
|---|---|---|
| One collection | 30 machines times 2.5 rounds times 0.15 ms, and 6 ms of work: 17 ms | 1,200 |
| A collection for each matter | 6 ms of work, and 2 ms of messages | 2,000, where the busiest matter's machines are full |
| The default mix on 30 million documents | 2.7 ms on each machine | 190, and 480 with the target's share of hits |

## What the day showed

The program was 80a529ca, and the machines were AMD Zen 4. The largest matter had about 360,000 documents. Each figure is from one run of 20 s, beside 30 fetches and tags a second. The CPU includes the coordinators'.

| | one collection, 120 shards | 2,000 collections |
|---|---|---|
| Highest rate that held | 220; no higher one was tried, and its p99 was 875 ms | 1,400, and not 1,800 |
| CPU of a request at that rate, ms | 81 | 10 |
| Cores in use, of 42 | 18 | 14 |
| Alone: a review page; a ranked search; a count, ms | 138; 41; 31 | 19; 11; 7.6 |
| What the shards send for a page | 410 KB | 85 KB |
| Loading; tagging | 486 s; 75 s | 720 s; 18 s |
| Answers checked, all right | 70, during the split | 108 |

**One collection missed its prediction by five times.** We had counted messages for each machine, but a page costs each *shard* about 1.1 ms, however few of the matter's documents it has.
A profile of one machine is flat: no function of ours has 2%, the kernel has over a third of the busy time, and the disk gives 57 MB a second, since each shard's share of a matter is in other pages.
To cure it, a small matter would have to live on few shards. That is what a collection is.

**A collection for each matter came near its prediction.** Only four had split, each into 30 shards, and the others had one. Most cores were idle when searches began to miss. We take the machines of the largest unsplit matters for the limit, but didn't look.

**A split ruined the first measurement.** By mistake the one collection had no fixed number of shards, so it went from 30 to 120 just after its load. For the five minutes of that copying, only 7 requests a second held, beside 100 tags a second.
Nothing paces a split's copies by the searches' latency. That is a known issue, and this is its worst case so far.

## A million documents a core, again

The program was 80a529ca, with 120 shards, and each figure is from one run. These were other machines than the first time, and the program had other changes than the merges.

| | the first run | predicted | now |
|---|---|---|---|
| The default mix with 300 clients: searches a second | 218 | | 391 and 417 |
| Its highest rate in an open loop, with 15 writes a second | 110 | 190 | 230 held, 270 missed 4%, and 310 held with 0.8% missed |
| The target's share of hits, with 400 clients | 361 | | 807 |
| Its highest rate in an open loop | 400 | 480 | 500, and not 600 |

The cure is confirmed, and the target of 1,500 is missed by three times even with the target's share of hits. A search then takes 35 ms of the cluster's CPU when it is saturated, and 48 ms at 500 a second, where passes are thinner.
All 123 sampled answers were right, and all 2,389 acknowledged writes were read back.

The load took 35 minutes, where the first had taken 25 to 28. Replicas again fell gigabytes behind and writes were refused for lack of memory, since this program came before [the cures for that](a-replica-that-is-behind.md).

These runs took 86 core-hours.
