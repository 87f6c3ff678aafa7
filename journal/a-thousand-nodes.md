# A thousand nodes under load

Nodes use P-256 certificates and X25519, connect to their relays before a search needs them, and poll the log less
often. Before that, 1,000 nodes on one machine spent 64% of their CPU on TLS handshakes, and nearly every search was
late. With these changes the test passes at its original load, which we had wrongly lowered twice.

**Problem.** `benchmarks/many_nodes.py` runs 1,000 processes on one machine, with 10 searches and 50 writes a second. At first nearly every search
was late or unanswered. We lowered the load twice and added a warm-up, which hid the fault, and even so it never passed:

| | before it | searches and writes a second | late or unanswered, with no fault | then, while 50 were killed and rejoined |
|---|---|---|---|---|
| 477e0fc | nothing | 10 and 50 | 211 of 214, and some writes failed | not reached |
| 2592578 | 20 s of 2 searches a second | 5 and 20 | 86 of 109 | 12 of 88, all late |
| dfa8338 | the same with writes | 5 and 20 | 25 of 109, all late | none of 88 |

The first load is back, with no warm-up, and passes. All runs here were on 32 cores of Zen 3, each row on another machine of that kind.

## What the cores were spent on

| 6812b2d, 16 s each, in turn | cores of the nodes | new connections | late or unanswered |
|---|---|---|---|
| the full load, from cold | all 32 | 33,500 | 170 of 170 |
| again | 26 | 13,100 | 134 of 146 |
| again | 24 | 5,100 | 46 of 168 |
| the writes, nearly alone | 17 | 900 | none of 2 |
| the searches alone, with the checkpoints of those writes | 15 | 1,400 | none of 141 |

- **Handshakes took 64% of the first row, about 10 ms each.** rcgen's default key and rustls's first key exchange are both P-384, for which ring
  has no fast code. Nobody had chosen it.
- **They were made in the searches' way.** A late round changes corners, and so makes more of them.
- **Every node polled its parent ten times a second** while anything was committed. That is 10,000 calls a second, against about 750 for the writes' parts.

## What was changed

- **P-256 keys** (3782ab2), **exchanged by X25519** (b465a8b). That is 128 bits of security in place of 192, the same as the receipts' signatures. Certificates
  that exist stay valid, and stay slow to check. aws-lc should be faster at P-384, but is a large C library to build. It was not tried.
- **A grid's links are made once it has stood for 3 s** (f4a439d), one every 100 ms. They cost no CPU while idle, but the mean idle node now has
  110 sockets where it had 13.
- **Below the voters' children, steady commits travel with the advice** (f4a439d), twice a second. A lone commit still comes at once, and a replica that a search
  finds behind pulls what it needs, as before. A cluster of up to 35 nodes, or 69 with five voters, has no such level.

| the full load, with no fault | late or unanswered | p99 |
|---|---|---|
| P-256 keys, and a first form of the slower feed | 64 of 170; in the next 16 s, 7 of 146 | none; 1,277 ms |
| f4a439d with no early links (a switch that was never committed), for 12 s | 81 of 128 | none |
| with early links, and that first form of the feed | none of 317, on 13 cores | 206 ms |

One run each, and **all three still exchanged keys by P-384**. The second row's machine lost more time to its host. The third then killed 50 nodes: none of 283 searches was late, at p99 279 ms, and all 107 answers
that were checked were right. [Another entry](results-on-small-clusters.md#1000-nodes) has a run on the final code, which is much the same. Whether early links
are still needed with X25519 was not measured, nor what the slower feed gains alone.

## Wrong guesses, and what is left

- **That new keys were the whole cure.** P-384 was still in the next profile. We first took that for other processes on the machine; it was the key exchange.
- **That putting X25519 first would choose it.** The server goes by a ranking of its own, so handshakes only took one more round trip. Our test looked at the list and not at a
  handshake, and `openssl s_client` showed the truth. P-384 is now not offered.
- **That handshakes explain the [stalls on 400 machines](many-machines.md#the-second-time-on-400-machines).** They may not. 750 new connections a second would have been 1% of those cores.
  But handshakes run on the threads that serve searches, and a node that all 400 connect to at once would have been busy for about a second. Nothing shows that this happened.
- **Pings.** An open stream that is silent is pinged every 3 s. That was 15% of three nodes' writes to sockets, among 256. `TCP_USER_TIMEOUT` would find a dead link
  without them, but not a paused peer. Not built.
- **Loading the 99,400 documents takes 40 to 45 s and all cores.** Probably that is every node applying every commit, each with hundreds of parts. It is about a second for each node, and was not profiled.
