# Serving on 200 machines

More nodes now coordinate only while the async threads of those that do are busy, and a node that is heard anyway gets no probes.
The rota allows for the keyword work that all nodes get alike, and drops a silent node in an overload too.
With release builds a search costs each of 100 nodes 0.15 ms, but **a sudden fall in one machine's speed is not solved.**

This goes on from [Ticks](ticks.md) and [The rota](rota.md).

## Where the time goes

99 nodes with 396 tiny shards took the default mix from one coordinator, at 80 to 120 searches a second (a73de8bc). The machine was a Zen 5 that lost half of
its time to its host, so the shares mean more than the times.

| | coordinator | one node |
|---|---|---|
| CPU of a search, five runs | 6.5 to 7.9 ms, with the voters' reads | 0.20 to 0.28 ms |
| Kernel, with waking as its largest part | 21% | 30% |
| Allocation and copying | 20% | 12% |
| HTTP/2, TLS and tokio | 20% | 15% |
| Encoding | 9% | 5% |
| The protocol and `search` | 16%, mostly for each shard | 4% |
| The engine | | 17% |
| Dealing the rota | under 1% | |

We predicted 9 to 10 ms for 189 nodes and 756 shards with cutoffs. At 3,000 searches a second that is 28 cores, so twelve coordinators of four, each of which sends 80 MB of query vectors a second.
Halving that cost would gain the cluster 2%, so we left it, and looked for what makes one node the slowest.

On 33 nodes a small write cost 38 ms in all, of which a node without its shards paid 0.08. So 200 writes a second are two fifths of 30 cores, and a fiftieth of 800.

## What changed

All of this was found by reading and arithmetic. **No change was timed by itself:** the one run that was to compare them on 189 nodes failed on a mistake in its script.

| before | why it breaks at that size | now |
|---|---|---|
| A coordinator was added for every 16 searches that waited, and not on shards. | The wait for ticks counted. 3,000 a second for 100 ms make 19 coordinators, however idle. Those that have shards become the slowest nodes of every search. | One is added when the threads are busy for three quarters of the time. |
| Each attempt was probed after 100 quiet ms. | That is hundreds of probes for a search, and one late answer among them was a hedge. | A reply to any round puts the probe off, for up to 300 ms. |
| The last nodes were hedged after three times the round's median. | A filtered scan is quick on most nodes, and rides in a whole pass on some. | The usual median of such rounds counts if it is longer. |
| The statistics of each large shard took a turn. | A keyword search asks a node for twelve shards. | Sixteen share a turn. |
| The node that was asked caught up with the coordinator's log. | While writes flow, that was a call for every search. | The outcome brings the news. |
| A node's wait included that for the last cutoff. | The fast nodes wait for the slow ones, and so looked as slow. | It is subtracted. |
| Scans were dealt in proportion to speed. | Keyword work is the same on every node, so half the speed leaves less than half for scans. | The measured share of such work is allowed for. |
| An overload closed the circuit of a hedged node. | The rota then kept a silent node until the log missed it, after 4 s. | Silence is enough. |
| An overload gave a silent coordinator 1.6 s. | Each of 189 nodes has to find that out by itself. | It gets 400 ms. |

**Our first rule for probes** counted another round's reply as the attempt's own, and spared coordinators too. A search whose coordinator fell silent then took 507 ms, and a fault test allows 500.
Now the probe goes after the first tick without any reply, and coordinators are probed as before.

**News in the tick** was not built. A replica that hears of a write from a search saves one round trip by it, but each of twelve coordinators would send the same news.

## The result

Release builds of 626af292 and of these changes, without the work on scans that came beside them, took turns on a quiet AMD Zen 3. Both had thin LTO and 16 codegen units.
Three rigs of `uneven.py` ran side by side, and share the processor's cores in pairs, so one rig's pauses help the others. A rate is the best of three or four steps. All 311 checked answers were right.

| | 626af292 | now | target |
|---|---|---|---|
| CPU of a search on each of 100 nodes, all asked, ms; three runs in a row | 0.193, 0.202, 0.202 | 0.139, 0.151, 0.160 | 0.15 |
| Even machines: searches a second | 665, 645, 697 | 661, 794, 689 | 1.15 times; it is 1.04 |
| Their cores in use | 92, 92, 93% | 90, 95, 90% | |
| A third at half speed, of the ideal | | 105, 87, 93% | 90% |
| Missed in a fall to a quarter, at 70% load | | **0, 13.9, 10.4%** | under 1% |
| Served in time at 1.1 times the rate | | 93, 90, 102% | 90% |
| Late at that rate | | 8.1, 4.7, 4.3% | none |
| Served in time at twice the rate; none late | | 109, 87, 115% | 90% |
| At five times; none late | | 111, 96, 102% | 90% |
| One client: searches a second | 52, 51, 50 | 53, 48, 47 | no worse |

One slow machine and one dead machine were not timed again.

**The idle quarter of the cores is gone.** It was measured in builds without LTO, whose searches took five times as long, and we think that the latency goal then bound first.
Both releases now fill the cores, so balance has nothing left to give on even machines. A gain of 15% needs cheaper scans.

**The fall had looked solved in those slow builds too.** We have no trace of the runs that missed, and don't know whether the changes above made it worse. Our guess: once the node is relieved it is seldom preempted,
so it reports more cores and is given work again. In the next burst it is no longer *fallen*, and other hedges are off because the cluster looks overloaded. It also coordinates a ninth of the searches.
The simulation has neither effect, and its test passes.

## What stays

- **The backup request** for a node that was asked alone. A hedge in its place would fail any search that needs over two thirds of its timeout.
- **The single round,** which [saved a sixth](rota.md#the-result).
- **Two modules for 0.8.0's relays,** of 110 lines together. One would form a cycle with `ticks`.
- **A larger crate.** The code that chooses nodes and carries frames has 2,850 lines with its tests, where 0.8.0 had 2,380. Handing searches over and the rota outweigh the hubs and the weights.
