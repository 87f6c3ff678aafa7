# Cheap searches: their overload, and their fixed cost

When the async threads are overloaded, a node now refuses every new search that has had to wait for them, until they have caught up.
That wait is measured from the moment a connection is woken, so it shows over HTTP/1.1 too. The fixed cost of a search has no large part, and two small changes did not halve it.

## The overload

[The first cure](bug-e23-overload-in-one-connection.md) let 0.15 goals' worth of searches run while the threads were behind, and refused the rest. We had blamed the late answers on its
first second. But at 1.25 times the rate of one core, only 21% were refused, and 39% were late, through the whole run.

The share that was refused came from that limit and the connection's 4,096 streams, and not from what was offered. Whatever else was offered waited in the client, and nothing made that backlog shrink.
The node can't see it. But it knows that the backlog is gone once new requests no longer wait for a thread. So that is now what it steers by, and the constant has gone.

That cured HTTP/2, and left HTTP/1.1 as it was. There a request is decoded and begun in one poll, so the measured wait had always been zero. The manual had even recommended HTTP/1.1 as the way around the bug.
A waker that notes the time gives the wait before that poll.

These are single runs on a busy Zen 5, with keyword searches of 5,000 documents on one core. Each figure is the share of the closed loop's rate that was answered within the goal.

| | HTTP/2, 1.25 times | twice | HTTP/1.1, 1.25 times | twice |
|---|---|---|---|---|
| Before | 43% | 28% | 48% | 40% |
| Refusing until the wait is gone | 98% | 73% | 47% | 49% |
| And the wait before decoding | 81% | 85% | 116% | 117% |

Figures above 100% are the busy machine: the closed loop met a worse moment.

Two smaller changes came with these. An overload begins after 4,096 searches if that is sooner than a goal, since that is the largest burst that one connection is promised. And while the threads are behind,
the target for the running searches is 0.55 of the goal. With 0.7, the searches that were running when refusals began were still late in the model.

**The roofline.** If a refusal costs the share r of a search, and f times the rate is offered, at most (1 − f r) / (1 − r) of the rate can be served. For these searches r is about a third,
most of it HTTP itself. That gives 88% at 1.25 times, and 50% at twice. Serving 90% at twice the rate needs r under 0.09, so searches of about half a millisecond or more.

## The fixed cost

A lone search that matches nothing cost 300 µs on a node of two threads, and one among 64 cost 80 to 110. With one async thread the lone one cost 174. So most of it is waking threads, and running on cold caches.

| part of a lone search | share |
|---|---|
| The kernel: switches, wake-ups and the socket | 33% |
| The receipt, mostly its signature | 9% |
| Reading the log, in two more tasks | 10% |
| Encoding and decoding the node's messages to itself | 5% |
| The scan and its statistics | 6% |
| Hundreds of functions, none above 2% but for copying and allocation | 37% |

| tried | result |
|---|---|
| Signing with `ring` | 21 to 24 µs, against 15 to 17 for `ed25519-dalek`. Not kept. |
| Boxing the search's future, which each layer of the router copied | Kept. Within the noise of the busy machine. |
| A lone leader answers a read without waking Raft's task | 236 to 306 µs against 288 to 331 (2037a537). It took a group of one for this node's own, so a former leader served stale reads, which the tests of moving votes caught. b33ccf59 mended that, but a second rule for reads isn't worth 30 µs, and it was removed. |
| Fewer async threads than cores | Not tried further: short searches run on those threads, so their highest rate would fall. |

## Three runs in turn

`benchmarks/cheap_searches.py` ran release builds on an AMD EPYC Zen 3, [with other benchmarks on other cores](full-shard-measured-again.md#the-method). The third runs had the busiest neighbours. All answers that were checked were right.

| CPU of a search that matches nothing, µs | `c7f73982` | `67e3c9eb` | ratio of medians |
|---|---|---|---|
| Alone | 354, 360, 442 | 329, 356, 365 | 0.99 |
| Among 64, HTTP/1.1 | 212, 178, 283 | 191, 173, 264 | 0.90 |
| Among 64, HTTP/2 | 181, 165, 240 | 170, 151, 200 | 0.94 |

The target was half. In the overloads, "in time" is a percentage of that run's closed loop, and "late" of what was sent.

| | `c7f73982`: in time | late | `67e3c9eb`: in time | late |
|---|---|---|---|---|
| **Keywords:** closed loop, a second | 3,382, 4,438, 3,796 | | 4,401, 4,334, 3,956 | |
| HTTP/2, 1.25 times | 91, 76, 80 | 5.0, 19.3, 7.4 | 80, 102, 71 | 0, 0, 0 |
| HTTP/2, twice | 97, 76, 46 | 7.8, 3.2, 4.4 | 80, 71, 70 | 0, 1.2, 0.5 |
| HTTP/1.1, 1.25 times | 80, 68, 56 | 14.3, 4.7, 5.0 | **19**, 71, 68 | 2.7, 0.5, 4.1 |
| HTTP/1.1, twice | 67, 47, 36 | 3.8, 2.3, 3.9 | **4**, 52, 56 | **26.8**, 1.2, 1.5 |
| **Default mix:** closed loop, a second | 1,400, 1,662, 1,075 | | 1,552, 1,545, 1,394 | |
| HTTP/2, 1.25 times | 112, 83, 105 | 1.7, 9.4, 3.8 | 86, 104, 113 | 0, 0, 0 |
| HTTP/2, twice | 100, 97, 134 | 4.7, 1.5, 5.1 | 69, 106, 94 | 0, 0, 0 |
| HTTP/1.1, 1.25 times | 84, 81, 122 | 5.7, 7.2, 0 | 61, 84, 85 | 8.0, 4.8, 5.9 |
| HTTP/1.1, twice | 61, 74, 116 | 2.1, 2.4, 5.6 | 79, 93, 79 | 1.8, 2.1, 3.4 |

Over HTTP/2 late answers are nearly gone, but no more are in time than before. By medians, only the default mix over HTTP/2 reaches the target of 90%, as it did before.
Over HTTP/1.1 some are still late, and the new program's first run of keywords collapsed, which no run of the old one did. We don't know why.
