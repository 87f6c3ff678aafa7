# Admission at the coordinator

In a large cluster, a search is now admitted by the node that coordinates it, and no longer by the node that the client asked.
A dozen coordinators each see enough searches to tell an overload from chance, which 200 nodes don't. The policy is unchanged, and no scanning node refuses work.

## The problem

[The policy](slow-searches-set-the-limit.md) judges by a node's own searches. At 1,500 a second on 200 nodes that is seven a second, and two of its rules can't work on so few:
the quick mean of waits, and the share of late answers. These are the four clusters of `admission/model.rs`, with one seed, 30 s and no cheap searches.

| times the highest rate | nodes that admit | served in time, % of that rate | late, % of those offered |
|---|---|---|---|
| 1.1 | 12 | 101 to 108 | 1.8 to 2.6 |
| | 200 | 101 to 108 | 2.0 to 5.9 |
| | 400 | 99 to 108 | 2.0 to 10.3 |
| 2 | 12 | 104 to 122 | 0 to 1.0 |
| | 200 | 107 to 129 | 0.1 to 5.5 |
| | 400 | 108 to 122 | 0.6 to 13.4 |
| 5 | 12 | 107 to 125 | 0 to 1.0 |
| | 200 | 109 to 132 | 0 to 3.6 |
| | 400 | 111 to 130 | 0.3 to 5.5 |

So few nodes give far fewer late answers, and up to a twentieth fewer in time. At the highest rate itself, with half of the searches cheap, 200 and 400 nodes refused up to 0.09 and 0.21%, and 32 or fewer none.
With 12 nodes, up to 5% of the searches are still refused only after a wait, and not at once.

## The design

Since [ticks](ticks.md), all searches pass a few coordinators anyway, so their counts are pooled without a protocol.

- **The node that was asked still watches.** It counts the search and learns its wait, so its writes and splits give way as before, and it still refuses when its own async threads are behind.
- **A refusal must not look quick.** Nodes prefer the coordinator that keeps them waiting least, so a refusal counts as a wait of a whole goal.
- **One refusal is no overload.** A node that has seen none for two goals tries a second coordinator.
- **The price** is that a refusal now costs the parsing of the body, and a frame each way.

On twelve nodes in simulated time, at three times what their link carries, 1,018 searches are served in time where 963 were, and 1,887 are refused at once. With nodes that fall silent it is 997, where it was 883.
Those earlier figures are from an older program. **It has not run on real processes in an overload.**

## Not built

- **Refusals by the scanning nodes.** A search needs every shard, so nodes that each refuse a tenth would refuse nearly all, and waste the others' work. They would have to agree on which searches to drop, by a priority that
  travels with each. And they don't see the queues in links and async threads, which the coordinator's measure includes.
- **Judging by the median node's wait.** A round that was hedged is judged so already. For the others it would hide a slow node that no replica can relieve, and that node is then the cluster's capacity.
- **A cure for splits near the highest rate.** The expected failure offers 1.125 times the highest rate and asks for no refusal. Another test asks for refusals in place of late answers at 1.1 times. We see no admission that gives both:
  the split has to cost less, or to wait for a quiet time.
