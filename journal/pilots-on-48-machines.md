# Pilots on 48 machines

**On 48 real machines the new program did not hold 1.3 times the rate of 0.9.0, but about the same rate, and it missed the target for faults.** An early build with pilots held as much as 0.9.0, and a later one under half as much, since it refused searches while its nodes idled.
The hosts grew more crowded during the hour, so differences under a quarter don't show. So pilots are off, and no cluster of full nodes has tried them.

## The question

**On separate machines with real coordinators, do pilots and wide slices hold 1.3 times the rate of 0.9.0, and do under 0.1% of the searches miss when a machine with shards is killed, paused or slowed at 70% of that rate?**

One machine can't answer it. `one_of_many` plays the pilots, so their wait never ends with the slowest of several real machines, and 48 busy nodes need 192 cores.
A scan has pilots if it asks 16 nodes, and a keyword scan asks one zone of three. So 48 machines with shards are the fewest. Five more coordinate, and one sends the requests.

| | this run | the target |
|---|---|---|
| Nodes of 4 cores and 16 GiB | 48 | 400 |
| Documents that a node scans, of three times as many that it holds | 1.24 million, whose 18 GB are what its disk takes | 5 million |
| A node's share of the top 10,000 | 208 | 25 |
| A node's small writes a second, of 200 | 31 | 4 |
| Pilots | 6, an eighth | 20, a twentieth |

So there are two mixes. One is the default. The *scaled* one gives a node the hits that one of 400 would return: every k is 0.12 times as large, and a rank fusion becomes its two scans.
That is `--kinds text=60,vector=40,sum=10 --k 1=720,12=135,120=227,1200=18`, and 1.1 of its searches stand for one of the default mix.

The cluster is loaded once, by 0.9.0. The programs then take turns, and every turn begins with the same files.

## The predictions

`capacity.py --nodes 48 --documents 59.52e6 --lost-nodes 0` made them, for 0.9.0 with its earlier constants. Its new ones are a cost for each search and one for each million documents.
They go through what `one_of_many` measured on 1.25 million, where the same measurement of 0.9.0 agrees with [the 99 machines](a-million-documents-a-core.md#what-99-machines-showed). Messages and hits are taken to cost what they did.

| | CPU ms of a search on each node: 0.9.0 | new | highest rate: 0.9.0 | new | ratio |
|---|---|---|---|---|---|
| The default mix | 1.19 | 0.94 | 2,010 | 2,545 | 1.27 |
| The scaled mix | 0.87 | 0.64 | 2,750 | 3,713 | 1.35 |

The model doesn't know of the second wait, which comes out of the same second. So we expect somewhat less.

## What they showed

The question and the predictions were committed in 8a315aba, before the start. The machines turned out to be AMD Zen 4, where the model knew Zen 5. All programs had the profile `inspect` and frame pointers.
*Early* is 7fc94607. *Late* is 693c4ed9, which has narrow slices at this size, and rarer passes. To switch pilots off, one machine ran 0.9.0, which held the cluster at version 7.
A rate held if at most 1% missed in 15 s, beside 200 writes a second, and it is known to 7%. The CPU is that of all 53 nodes, with 900 clients.

| turn | program | default mix: highest rate | CPU ms | scaled mix: highest rate | CPU ms | stolen during its faults |
|---|---|---|---|---|---|---|
| 1 | Early, with pilots | 1,309 | 93 | 2,200 | 57 | 9% |
| 2 | 0.9.0 | 1,134 | 99 | 1,941 | 64 | |
| 3 | Early, with pilots | 1,096 | 98 | 1,921 | 63 | 13% |
| 4 | Early, without | 1,455 | 88 | 2,376 | 63 | |
| 5 | 0.9.0 | 1,394 | 91 | 2,016 | 68 | 12% |
| 6 | 0.9.0 | | | 2,044 | 70 | |
| 7 | Early, without | | | 1,487 | 64 | |
| 8 | Late, with pilots | | | **895** | 64 | 17% |
| 9 | Late, without | | | 1,695 | 67 | |
| 10 | Late, with pilots | | | **637** | 66 | |
| 11 | 0.9.0 | | | 1,515 | 68 | |

Only 0.9.0 had the three turns that we had planned, since the program changed meanwhile.

| missed in the 20 s from a fault of 10 s | searches a second | killed | paused | slowed | of all 70 s | median | nodes idle |
|---|---|---|---|---|---|---|---|
| Turn 1: early, with pilots, default mix | 920 | 0 | 1 | 3 | 0.006% | 225 ms | 25% |
| Turn 3: early, with pilots | 1,440 | 330 | 136 | 131 | 0.60% | 315 ms | 21% |
| Turn 5: 0.9.0 | 1,440 | 7 | 27 | 4 | 0.04% | 239 ms | 20% |
| Turn 8: late, with pilots | 1,440 | 2,897 | 3,937 | 5,722 | 12.7% | 431 ms | 29% |
| A last turn: late, without; 16% stolen, and 29% of the coordinators | 1,190 | 329 | 205 | 161 | 0.87% | 354 ms | 29% |

Those rates were 70% of what the program had held before, but for turn 8, which kept that of turns 3 and 5. The last turn also missed 7% in its warm-up, with no fault, and 0.9.0 had no such turn on hosts as crowded.
[The tables](../benchmarks/results/48-machines) have each window. All 352 sampled answers of turns 1, 2, 3 and 8 equalled the reference, and the 41,213 writes of turn 1 were read back. The others were not checked.

## Where the time went

Loading ended after 327 s on half of the machines, 379 s on 90%, and 512 s on the last. They computed for 59% of that, were in the kernel for 25%, and idled for 8%.
Two machines lost 37% to their hosts, fell 3 GB behind, and were still merging six minutes after the others.

| mean ms at 1,440 a second | in all | admission | snapshot | scan | of those, network | of those, queue |
|---|---|---|---|---|---|---|
| 0.9.0: typical; the slowest 1% | 239; 786 | 0; 24 | 39; 198 | 169; 419 | 110; 261 | 27; 154 |
| Early, with pilots | 315; 1,104 | 0; 209 | 35; 154 | 225; 413 | 119; 578 | 84; 56 |
| Late, with pilots | 431; 1,329 | 13; 206 | 50; 83 | 329; 548 | 149; 612 | 175; 311 |

- **The CPU did fall,** from 63 ms to 59 and 49 at that rate. But the searches waited instead, so the second ran out before the cores did. In turn 10, a quarter of 885 searches a second were refused, and at 637 only 70 of 222 cores were busy.
  We suspect that each wave waits for company in a rarer pass, and that admission takes this queue for an overload. **That was not traced.** Full nodes have longer passes, so they may suffer from it too.
- **Passes were thinner with pilots.** On two saturated machines, transposing rose from 7% of the node to 11%, which took back what the slices' own work had saved, from 10% to 6%.
- **The slowest searches waited for admission and the network,** on coordinators that lost up to a third of their time.

## The predictions were wrong

A search cost 0.9.0 1.6 times the predicted CPU, and it held 0.55 to 0.74 of the predicted rate. So most of that is the machines, and `capacity.py` now has `--slower`.
The predicted gain of 1.27 to 1.35 was the CPU of a node that is saturated by itself. A real node waits for ticks and for slower machines, and the model knows no latency.
With pilots off, its costs are those that were measured with them, divided by [what pilots gain](pilots.md#what-they-gain) for each kind.

The run took 272 core-hours.
