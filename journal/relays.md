# Relays, and a budget of packets

Beyond 32 nodes, the nodes form a square grid, and each talks directly only to its row and its column. A message to any
other node passes through one relay, so many searches share each connection and each packet. Without that, a coordinator
among 400 spent most of its CPU on sending small packets.

The budget has [since been removed](relays-without-timers.md). The grid stands.

**Problem.** On 400 machines a pair of nodes met ten times a second, so no frame shared a packet, and a coordinator
spent 1.4 of its 2 cores on them ([many machines](many-machines.md#the-bottleneck-is-packets)). At 1,000 nodes, searches
timed out while each coordinator made 1,000 connections. Waiting for company can't help a link that is so thinly used:
there must be fewer links.

## What was built

- **A grid** (f53524f). Beyond 32 nodes, the ledger's nodes are laid out in a square. A node talks to its row and its
  column: 18 links at 100 nodes, 38 at 400 and 62 at 1,000. Any other node is one relay away. The 32 is reasoned, not
  tuned: with a fixed budget, two hops on N links and four on 2 √N wait equally long at 16.
- **One frame for many.** A coordinator sends each relay one copy of a query, cutoff or cancellation, with a list of nodes.
- **Streams that go both ways** (a9e5e50), so that replies carry TCP's acknowledgements. Their queues are now bounded in bytes.
- **A budget** of 750 batches a second for each thread, shared equally by the busy links (601db24). A link within its share
  never waits. On two threads, one beyond it sends every 6 ms at 10 nodes, 12 ms at 100 and 20 ms at 400. A search is
  twelve hops, so by arithmetic it pays about 120 ms at 400 nodes under load. A cluster of three or four never waits.

**Replies are not merged at the relay.** It passes their bytes on unread and keeps nothing of a search, so the proof did
not change. What it is trusted with did. Merging would save the
coordinator work for each shard, but a coordinator's profile had no function of ours above 2%.

## Figures

On virtual machines of two cores, one run each, with 20,000 documents a machine and 200 writes a second. The new code
had other gains too, and the machines were not the same ones.

| 100 machines | direct (88ef731) | relays (11593b7) | and a budget for each link (b950ef6) |
|---|---|---|---|
| highest rate | 3,012 | 4,060 or more | about 4,500 |
| a lone coordinator's CPU at k = 10 | | 2.9 to 3.5 ms | 2.1 ms |

With b950ef6, p99 by the second stayed between 200 and 560 ms, as without faults, while a node was killed, paused, cut off
or slow; every node was a relay. ([That run had two stuck nodes.](many-machines.md#what-went-wrong-this-time))
[Another entry](results-on-400-machines.md) has the later runs.

On the development machine: 100 processes and shards, one coordinator, 150 searches a second at k = 10 for 6 s, three
runs of each in turn. The load average was 90 to 130, **most runs missed most of their searches**, and a starved process
batches by itself. So this compares CPU roughly, and says nothing of latency or of the budget.

| for each search offered | coordinator's ms | its TCP segments | its sockets | ms of all nodes |
|---|---|---|---|---|
| before (88d0225) | 3.4 to 3.6 | 16 to 24 | 199 | 12.2 to 14.4 |
| direct, with the budget | 2.6 to 3.7 | 18 to 34 | 100 | 12.8 to 15.8 |
| relays, no budget | 1.4 to 1.7 | 5 to 7 | 23 to 24 | 13.0 to 15.8 |
| relays and the budget (0a1d08a) | 1.4 to 1.8 | 6 to 8 | 22 to 24 | 13.1 to 16.5 |

The last column is the price: until links are busy enough to share packets, a relay only adds hops. The same comparison
on ten processes showed no difference above the noise. The variants were switches that were never committed.

## When a relay fails

A coordinator can't tell a relay's silence from that of the node behind it, so it doubts both. The shards move to other
replicas as before, and that node is next reached by the rectangle's other corner. Three failures behind one relay
within 250 ms turn all of its nodes, and so does a broken link, after which the same replicas are asked again at once. A relay
reports its own broken links back. A probe tries the usual way every 2 s, so no search has to.

A node that is only late changes corners but never goes direct. Otherwise an overload, in which all are late, would make
every connection that the grid is there to avoid.

`crates/cluster/node/tests/searches/relays.rs` stages these on sixteen nodes. The simulation relays from four nodes on, and a fault
run on nine relaying processes (29 faults in 40 s) found no breach.

## Wrong guesses

- **One bucket for the whole node** (a9e5e50) bounds what it sends, not what it gets. Twenty idle relays could each spend a
  whole budget on one coordinator, and a lone one on 100 machines sent 26,000 to 35,000 segments a second, probably
  acknowledgements. Each link now has its own share (8a8b2f9).
- **1,500 batches a thread** left the tunnel and its interrupts half a core on 100 machines. It was halved, and all waiting
  links were put on one beat so that a node wakes once for them. Those two changes were not measured apart.
- **Frames were not all of a search's traffic.** A replica that is behind pulled the log straight from the coordinator, which
  under writes soon joins every pair. It now pulls through the relay (c2c8e14).
- **Skipping relays that the log calls dead** looked free. But a detour through such a relay fell back to the way that had just
  failed, and never went direct. Ways now change only by their own failures.
- **A node's price counted all the time since it was asked.** With round trips of 50 ms, any node at work was too dear to be a
  shard's home. It now counts from the round's median (71d97f8). That was found by reading, after the rate on larger shards had
  fallen. It was probably not the cause: a build without the fix had the rate back on 40 machines. Its own effect is unmeasured.

## Not done

- **Writes went direct**, so a node that took them came to have a connection to each replica that it wrote to: about 500
  sockets a node on 100 machines, with that build's direct pulls. They have [since joined the grid](links.md).
- The round of statistics stays. Scores need the exact sums at the snapshot, and every write changes them.
- Homes against the cover was not measured again. A relay takes most of the cost of asking one more node off the coordinator,
  which was the argument for the cover.
- The grid ignores zones, so a frame may cross between them twice.
