# Nodes that lag

A node that is 150 ms behind a round's median node now gets less new work at once, and at 300 ms its shards move, in an overload too.
A machine that suddenly falls to a quarter of its speed then costs under 1% of the searches, and uneven machines give 97% of their ideal rate.
Late answers just above the highest rate, a slowed leader and a lone client's speed are not cured.

## Why a fall made searches late

We traced `uneven.py`'s case `fall` on a quiet AMD EPYC with AVX2, with the rules of [the rota](rota.md). Five runs missed nothing, and this one missed 3.5%. The machine falls at second 5, and a burst begins at 7.

| second | late answers | vector searches: median and p99, ms | the node's speed in the rota | its shards | its shards that were hedged |
|---|---|---|---|---|---|
| 4.5 | 0 | 84, 310 | 1.05 | 4 | 0 |
| 5 | 0 | 245, 394 | 0.25 | 1 | 84 |
| 6.5 | 0 | 180, 359 | 0.23 | 1 | 108 |
| 7.5 | 63 | 917, 1,195 | 0.33 | 1 | 64 |
| 9 | 32 | 925, 1,625 | 0.23 | 1 | 70 |

1. **The rota saw the fall at once, and still left the node a shard that it could not scan.** A quarter of a core is worth one shard of four, but the node also coordinates. Our earlier guess, that it looks fast once it is relieved, explains little: it reported 0.22 to 0.30 cores.
2. **Hedges hid that while the node counted as *fallen*,** which ended as its usual speed was forgotten.
3. **All other hedges of a node that answers probes were off in an overload,** and a mean wait of 200 ms counts as one. So the burst waited for that node, and admission took it for a full cluster.

The third also fits the [five searches that ran into their deadline](a-million-documents-a-core.md#what-99-machines-showed) on 99 machines, where the typical search took 217 ms. A test with one stuck node now shows that same error under the old rule. We don't know why that node was stuck.
A second scan could not be hedged for slowness at all.

## The design

The coordinator knows how long it has waited for a node beyond the round's median. That *lag* shows while the searches still wait, and has any cause: cores, disk, async threads or missing writes.
From half of the allowed lag on, it lowers the node's speed in the rota and its share of short work, by up to nine tenths. That fades in 1.5 s, and counts only beyond the median node's.

**A refusal by the scanning node was not built.** The age of its oldest scan tells it no sooner what the lag tells the coordinator. It can't see its links, nor whether the others are as full, in which case its refusal only wastes their work.

Each variant had two falls on each of three rigs, in a rotating order. The rates were 670 to 690 a second.

| variant | missed in a fall, % | missed at the highest rate with no fault, % |
|---|---|---|
| The old rules | 0 five times, and 3.5 | 0, 0.7, 0 |
| The hedge at 300 ms alone | 0 six times | 0.4, 2.6, 0 |
| **With less new work** | 0 six times | 4.2, 0.1, 0 |
| With the old rule for fallen nodes too, and a memory of 4 s | 0 six times | 2.6, 10.9, 8.5 |
| A lag of 200 ms, and a memory of 4 s | 0 three times, 0.9, 1.3 and 1.7 | 6.4, 0.2, 1.7 |

The new variants also had [a bound on the queue](#late-answers-just-above-the-highest-rate), and all ran worse in the first two turns, in which the old rules did not run. So the last column is rough.
The hedge alone is enough for the misses, but in one trace it moved over 70 shards in eight of twelve half seconds. With less new work that was three.

**At the highest rate these hedges fed each other.** With a median of 600 ms, up to 375 shards moved in half a second, too late to help. So the allowed lag now grows once the median passes 0.45 of the goal. That was measured only as a part of the result.

## The result

626af292 and f05e2dcc took turns on a quiet AMD Zen 3, on three rigs side by side. Both had thin LTO, 16 codegen units and no profile. Each node had 67,000 documents, since the disk had no room for 90,000.
The new program has all other changes of the release too. A rate is the best of three steps, and a share of the ideal the better of two, so 97% is the most that could show. All 439 checked answers of the new program were right.

| | 626af292 | now | target |
|---|---|---|---|
| Even machines: searches a second | 765, 757, 738 | 834, 794, 777 | 1.15 times; **it is 1.06** |
| One at half speed, of the ideal | 83, 90, 90% | 97% each | 90% |
| A third at half speed | under 83% each | 97% each | 90% |
| One dead | 90, 90, 97% | 97% each | 90% |
| Missed in a fall, at 70% load | 0.6, 0, 0% | 0.1, 0.7, and 0 four times | under 1% |
| Served in time at 1.1 times the rate | 88, 92, 94% | 95, 100, 110% | 90% |
| Late at that rate | 1.1, 1.8, 2.4% | **3.0, 6.7, 0.3%** | none |
| Served in time at twice the rate; none late | 90, 97, 99% | 102, 106, 113% | 90% |
| At five times; none late | 92, 95, 96% | 101, 107, 110% | 90% |
| Others' p99 beside 300 deep searches, at half of the old rate, ms | 421, 398, 513 | 420, 411, 323 | no worse |
| One client: searches a second | 68, 70, 68 | **65, 59, 55** | no worse |

The old program did not miss much in a fall here either, so that row shows the target and no gain. [The last comparison](serving-on-200-machines.md#the-result) also had a slower lone client, by 3%. We have no profile of it.
It ran right after 200 clients, so the rota may still have been dealt for those. Three nodes were not timed here.

## Late answers just above the highest rate

In a trace at 1.1 times the rate, the late searches had waited 0.9 to 1.5 s for admission in a burst, and then ran in 300 ms. They are the overdue ones, which newer searches pass. To refuse them at once, a coordinator must know at the start of the burst that it is too large.

| rule | in the model, at 1.1 times: the worst share that is late | at the highest rate: the most refused | on nine nodes at 1.1 times: late; missed in all |
|---|---|---|---|
| As it is | 7.6% | 0 | 0.1, 4.6, 0.3%; 0.1, 6.2, 0.3% |
| At most 0.45 goals' work may wait (fcfafb6d, removed by 66dcd87c) | 3.1% | 0 | 5.3, 0.1, 3.9%; 19.3, 0.1, 3.9% |
| 0.3 | 3.5% | 7.2% | 0, 0, 2.2%; 10.8, 0, 7.4% |
| 0.1 to 0.15 | 2.9% | 8.8% | 0.9, 1.5, 1.3%; 4.0, 13.5, 6.2% |
| 0.25, and such a refusal starts no shedding | 6.1% | 1.3% | |
| Remembering an overload from 2.5% late, and not 6% | 6.3% | 0 | |

The runs on nine nodes had the hedges that fed each other. A bound that stops late answers refuses several times as many searches, and an answer after 1.5 s is worth more than a refusal. So admission is unchanged.

## Coordinators

**A slowed leader.** On 99 machines nearly all of its misses came in the first burst, and were about one coordinator's share. A coordinator keeps its own clients' searches however slow it is.
So we had one with saturated async threads hand them over (571a0350, removed by 6c7d3e7a). On 34 unoptimised processes on a busy machine, with one of four coordinators stopped for 75 or 90% of the time,
that spared its clients next to nothing. The other three missed more than without it in all ten pairs of runs. We think that a node's own load is always fresher than what it knows of the others', so busy ones pass searches round.
A leader that never coordinates needs no measurement, and is the next thing to try. It costs a sixth of six coordinators.

**A lost zone** cost its 1.15% in the first burst too, with queues of 400 ms on the nodes. Two thirds of that cluster hold about 1,400 searches a second, and it was offered 1,500. It has not run with the new rules.

**Many coordinators.** At most 24 idle nodes now coordinate. In the model, a load that begins at nine tenths of the highest rate then has refusals by chance with one of 80 seeds, where 100 coordinators have them with six.
Allowing for a standard deviation of the rate left none and two, but failed the test of mixed loads. With 0.6 deviations the one stayed.

**A silent coordinator** that had answered one probe was left only after 400 ms, since probes slow down. Its fault test met that in a third of its runs, with and without the rules above. A coordinator's probes now keep their pace for the first 400 ms, and the slowest search of 30 runs took 457 ms, where 500 are allowed.

## What is left

- **A split** [gets searches refused](a-split-in-spare-time.md). Its copies pause by their CPU time and not by their bytes, and only on nodes that clients ask. Slowing them could keep a child from catching up with a load, which we could not test.
- **`search` is a third larger than in 0.8.0.** The hubs, relays and weights were 1,250 lines. The ticks, the handing over and the rota are 1,850, and most of the rest is new kinds of search. [The single round](rota.md#the-result) saves a sixth, and stays.
