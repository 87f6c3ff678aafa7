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
