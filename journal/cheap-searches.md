# Cheap searches: their overload, and their fixed cost

When the async threads are overloaded, a node now refuses every new search that has had to wait for them, until they have caught up.
That wait is measured from the moment a connection is woken, so it shows over HTTP/1.1 too. The fixed cost of a search has no large part, and two small changes did not halve it.

## The overload

[The first cure](bugs/memory-and-time/bug-e23-overload-in-one-connection.md) let 0.15 goals' worth of searches run while the threads were behind, and refused the rest. We had blamed the late answers on its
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
Over HTTP/1.1 some are still late, and the new program's first run of keywords collapsed, which no run of the old one did. The next section says why.

## The storm of connections

Counting the node's descriptors showed it. Over HTTP/1.1 each search that waits needs a connection, and opening one costs about as much as a cheap search. A burst of 4,096 was let in, so clients opened
6,000 to 8,000 connections, and for a second and a half nothing was served. Tokio made that last: new connections wait in its shared queue, which a busy thread seldom looks at.
We reproduced 24% in time with all 8,192 places taken, though never the 4%.

These are three runs in turn at 10,000 a second, on one core of a busy Zen 5 that could serve about 5,000.

| | connections | in time, % of 5,000 | ms to a refusal, p99 |
|---|---|---|---|
| Before | 7,867, 8,210, 8,194 | 38, 24, 39 | 1,804, 1,596, 2,115 |
| Every second task comes from the shared queue (c42e3f13) | 7,054, 7,784, 7,717 | 32, 21, 27 | 1,061, 1,112, 1,450 |
| **And a new connection counts as seven searches of a burst** (e926aa9b) | 3,506, 5,409, 3,340 | 39, 31, 66 | 491, 871, 235 |

The price is that a burst of over 500 new connections on busy threads is partly refused. Steering to a wait of 4 ms in place of 20 while shedding made cheap searches four times quicker,
but three nodes then served 1.09 and 0.95 times their rate of the default mix, against 1.12 and 1.07. It was never committed. Nor was refusing before the router, since the audit log needs the key.

Release builds then ran in turn on an AMD EPYC without AVX-512, with three other benchmarks on other cores. All checked answers were right.

| | `c7f73982`: in time | late | `c42e3f13`: in time | late |
|---|---|---|---|---|
| **Keywords:** closed loop, a second | 4,480, 3,972, 4,362 | | 4,077, 4,084, 4,231 | |
| HTTP/2, 1.25 times | 75, 55, 81 | 13.1, 40.4, 19.4 | 102, 99, 103 | 0, 0, 0 |
| HTTP/2, twice | 66, 73, 28 | 5.0, 3.5, 24.5 | 89, 78, 77 | 0, 0.9, 0 |
| HTTP/1.1, 1.25 times | 69, 85, 78 | 6.0, 8.8, 5.5 | 93, 81, 90 | 0, 0, 0 |
| HTTP/1.1, twice | 47, 65, 63 | 2.1, 2.3, 2.6 | 71, 48, 52 | 0.1, 1.3, 0.8 |
| **Default mix:** closed loop, a second | 1,634, 1,718, 1,469 | | 1,502, 1,358, 1,365 | |
| HTTP/2, 1.25 times | 104, 89, 122 | 4.8, 7.5, 0 | 108, 108, 99 | 0, 0, 0.1 |
| HTTP/2, twice | 102, 93, 106 | 3.4, 1.0, 2.9 | 99, 100, 102 | 0, 0.5, 0 |
| HTTP/1.1, 1.25 times | 91, 90, 101 | 5.9, 6.8, 17.2 | 93, 97, 91 | 0, 0.8, 0 |
| HTTP/1.1, twice | 99, 88, 114 | 4.1, 2.1, 3.4 | 108, 111, 129 | 0, 0, 0 |

Late answers are nearly gone, and no run collapsed. Keywords at twice the rate stay at the roofline above: a refusal takes about 60 µs, a third each in the kernel, in hyper with the listener, and in the router.
**The closed loop of the default mix is a sixth slower than in `c7f73982`,** which flatters its shares. [That loss has since gone](small-collections.md).

## The fixed cost, again

Single runs on the busy machine differed by half. So all programs ran side by side, without LTO, and took 21 short turns each. These are the medians of each turn's ratio to `a36bbf9d`.

| | alone | among 64, HTTP/1.1 | HTTP/2 |
|---|---|---|---|
| **Smaller futures, and fewer timers** (bd4f3b21, ad1a5aa3, 5729ba26) | 0.97 | 0.97 | 0.95 |
| And a cache of the last freed blocks in front of mimalloc, which hands out cold ones. It needs unsafe code of our own, and was never committed. | 0.88 | 0.94 | 0.93 |
| Or one async thread in place of two, which halves the highest rate | 0.81 | 0.91 | 0.83 |
| `a36bbf9d` with LTO, as it is released | 0.92 | 0.82 | 0.82 |

In the release builds above, a lone search took 351, 369 and 352 µs against 366, 361 and 363. Among 64 it took 217, 209 and 232 against 211, 241 and 188 over HTTP/1.1, and 183, 221 and 190 against 175, 212 and 158 over HTTP/2.
So the ratio is 0.97 to 1.09, with the new features, and the target of half is missed. Among 64, the socket is 21% and the signature 12%. Copying was 8%, allocation about as much, and the node's messages to itself 5%.
The rest is hundreds of functions. That LTO gains more than any of our changes suggests that fetching code is the limit, so a profile-guided build is what we would try next.

## Needless wake-ups

A lone search has nothing to do in parallel, yet it switched threads six times. Call stacks of the wake-ups showed three causes.

| cause | cure |
|---|---|
| hyper's HTTP/1.1 connection and its request share a task, and wake each other to pass the body. Tokio takes that for a yield, and wakes a second thread. | The connection's waker polls again at once, up to twice. |
| `FuturesUnordered` yields after it has polled each member once, and every read of the log raced its routes in one. | `try_join_all` |
| openraft publishes its full metrics after every read, which woke the task that waits for the leader to be deposed. | That task waits for the server's state alone. |

A search now switches three times. The rest is tokio's too: after three tasks that each woke the next, it wakes a second thread, and a search passes through six.
On a very busy Zen 5, without LTO and under `perf`, one client got 2,530 and 2,461 searches a second over HTTP/1.1, against 1,879 and 2,149.
Over HTTP/2, which only the last two cures touch, it got 2,607 and 2,352, against 1,608 and 1,933.

Other measurements showed less. Nine short turns each gave these medians, in µs of CPU, which differ by a tenth or more by chance.

| without LTO, before and after | alone, HTTP/1.1 | alone, HTTP/2 | among 64, HTTP/1.1 | among 64, HTTP/2 |
|---|---|---|---|---|
| Plain | 283, 262 | 332, 297 | 144, 158 | 133, 148 |
| With TLS, a key and the audit log | 414, 341 | 412, 426 | 219, 178 | 187, 204 |

In [release builds](small-collections.md#results), a lone search took 318, 365 and 381 µs, against 403, 329 and 467 for `c7f73982`. Among 64 it took 189, 260 and 195 against 281, 185 and 181 over HTTP/1.1,
and 169, 227 and 180 against 217, 167 and 189 over HTTP/2. So a lone search gains about a tenth, one among many nothing, and the target of half stays missed.

**The floor.** Among 64, the kernel takes 23% and the signature about 13%, which is 70 of 195 µs. Half would leave under 30 µs for HTTP, JSON, the key, admission, the log, the proof and the scan together.
HTTP and the router alone take 40 in a refusal. TLS, the key and the audit log add 20 to 75. So half is out of reach while each answer has a packet and a signature of its own.

For the same reason a refusal can't fall to the 18 µs that serving 90% at twice the rate would need. Over HTTP/1.1, three runs served 59, 73 and 83% at 1.25 times the rate, and 58, 55 and 61% at twice.
Over HTTP/2 they served 113, 98 and 106%, and 72, 80 and 104%. At most 0.5% were late.

## HTTP/1.1 at twice the rate, once more

Before 0.10.0 we looked for a small cure, and found none. The node had one core of a crowded machine, and no LTO. Its closed loop gave 2,600 to 4,400 keyword searches a second from one run to the next.
These are the runs whose closed loop was above 3,800. The others served 93 to 116%, which only shows that theirs met a bad moment.

| | seconds | in time, % of the closed loop | late, % of those sent | most connections |
|---|---|---|---|---|
| HTTP/2 | 6 | 79, 70 | 0, 0 | under 10 |
| HTTP/1.1 | 6 | 65, 34 | 1.1, 2.0 | 3,500, 4,900 |
| HTTP/1.1 | 24 | 55, 57 | 0.1, 0.1 | 3,400, 4,700 |

We had suspected that refusals close their connections, or that opening those is most of the loss. But their number levels off within two seconds, and four times as long a run serves no more.
The core is busy throughout. The kernel has 22% of it, against 7% over HTTP/2, which sends many refusals in one packet. Copying has 5%, and no function of ours has 1%.
So it is still the roofline above, and each refusal over HTTP/1.1 needs a read and a write of its own. Nothing was changed.
