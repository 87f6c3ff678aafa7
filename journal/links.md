# Links that don't grow, and idle voters

In a large cluster, small writes travel over the same grid of relays as searches, and other connections close when idle.
A node then keeps about 2 √N connections in place of N. We had suspected cold connections of causing stalls on 400
machines, but in simulation they delayed only writes.

**Problem.** Searches kept to [a grid](relays.md), but writes went direct. On 400 machines, with 200 writes a second over all
nodes, a pair met about once a minute. So a node came to have a connection to every other, and nearly each write used one that had
been silent for long. On that network such a link's first packet could take seconds, and we suspected it of the
[stalls that reached all searches](many-machines.md#the-second-time-on-400-machines).

## What a node's connections were for

By reading, since a socket doesn't say. N is the number of nodes, and a link may have a connection from either end.

| purpose | before | now |
|---|---|---|
| search frames, and pulling the log for them | 2 √N | the same |
| a small write's parts | up to N | those same connections |
| a part that a replica lacks | its shards' other holders | the same connections |
| cancelling a search, and the cluster's status | N at once, kept for ever | the same connections |
| loads and copies | up to N, kept for ever | closed after 20 to 40 idle seconds |
| going direct round a failure | kept for ever | closed when idle, if the node has over 128 |
| the log's tree, the voters, admission's keeper | 16 children; 5; 50 members | the same |
| on a voter | N | **still N** |

## What was built

A small call goes in a *parcel* (e40bc0d), which a relay passes on. Voters had such a request already, for broken links, so that was
widened, and the grid moved to the log, which knows the nodes. Parcels take the connections of the searches, and so are as warm as those.
[Before](relays.md#not-done), we had declined to trust a relay with an acknowledgement. With a digest from end to end it is trusted with no more than
a network is: [the argument](../docs/explanation/safety/writes.md#relays).

- **No memory of ways.** A parcel takes the other corner after a sixteenth of its time, and goes direct after half. A write needs only
  two of three replicas, so one silent relay seldom delays it, and the searches' detours and probes were not worth sharing.
- **Small is judged by the whole write,** under 1 MiB. By the part, a load on 400 shards is all small calls, and would queue in front of searches.
- **Calls, not frames.** Frames wait up to 20 ms for their packet, and would need matching of replies. Not built.
- **Commits and reads still go straight to voters.** A relay there would be one more hop, and one more way to stall, in every search. Not built.

400 processes on a quiet machine of 32 cores (Zen 3), 394 shards x 3, with 100 writes and 10 searches a second over all nodes for 20 s.
It is 2592578, with and without a switch for parcels that was never committed; three runs of each in turn.

| | direct | on the grid |
|---|---|---|
| sockets of the mean node, its clients' included | 155 to 156, after 26 s of writes | 83 to 85 |
| its share of a core | 4.8 to 5.1% | 3.0 to 3.1% |
| write p50 | 53 to 61 ms | 15 to 16 ms |
| write p99 | 512 to 1,018 ms | 266 to 328 ms |
| search p99 | 588 to 1,054 ms | 275 to 302 ms |
| loading 39,400 documents, which is direct either way | 3.9, 3.9 and 5.8 s | 3.8 to 3.9 s |
| writes of 100 documents (340 KB) in 5 s, four clients | 139 to 171 | 189 to 199 |

The grid has 38 links there. Most of the gain is probably [handshakes](a-thousand-nodes.md) that were not made, which
all fall on one machine here; these answers were not checked. Once every direct connection is warm the relay must be a loss: one more round
trip, 2 ms in the model below. The node that had just loaded the corpus had about 485 sockets, until they fell idle.

## The suspect was innocent of the stalls

`cargo run --release -p tideline-node --example cold_links -- 400 10` runs 400 real nodes in simulated time, with 200 writes and 50
searches a second for 30 s. Of the links that have been silent for 30 s, a share take 1 to 3 s to wake. "Direct" is e40bc0d with parcels
switched off. One run each; the seed decides all.

| | links woken | slow to wake | search p99 | longest | write p50 | p99 |
|---|---|---|---|---|---|---|
| direct | 22,762 | none | 142 ms | 169 ms | 14 ms | 50 ms |
| direct | 22,513 | 10% | 161 ms | 295 ms | 14 ms | 1,524 ms |
| direct | 22,633 | 50% | 293 ms | 472 ms | 34 ms | 2,734 ms |
| on the grid | 31 | 10% | 137 ms | 169 ms | 16 ms | 52 ms |

Cold links ruin the tail of writes, and the grid cures that. But **they did not stall searches**, even when writes suffered far more than
they did on the machines (p99 under 0.6 s). A replica that lacks a part fetches it from a fellow, or is hedged. The model has no
cost of work, so its budget of hedges is never spent, and it leaves out what 750 new connections a second cost a tunnel. The stalls
remain unexplained, and the grid's writes have not run on those machines.

**One wait was real** (5827ae8). Among three nodes, one is asked for all shards of a keyword search, so nothing shows it to be a straggler.
If it could get a part from nobody, the search waited 1,003 ms; among sixteen a hedge ended that after 53. Such a replica now refuses after 250 ms.

## Idle voters

Of 1,000 nodes on virtual machines, the six without replicas had idled at up to 3.5% of a core. Five of them vote. A profile was flat, with
nothing of ours above 1%: what costs is waking, about 0.2 ms for a call with cold caches. The leader sent each voter ten heartbeats a second, and two
more rounds to confirm its advice. With 1,000 processes on the quiet machine, in % of a core over 20 s or more, one run each:

| | leader | other voters | the sixth | mean of the rest |
|---|---|---|---|---|
| a heartbeat every 100 ms | 1.85 | 1.05 to 1.15 | 0.50 | 0.09 |
| none within 240 ms of an answer (477e0fc) | 1.15 | 0.75 to 0.80 | 0.45 | 0.10 |
| one every 300 ms, which advice shares (7aaa798) | 1.00 | 0.80 to 0.85 | 0.40 | 0.10 |
| and no planning or timers while nothing changes (dfa8338) | at most 0.85 | 0.75 or more | 0.50 | 0.10 |

The second still woke the leader ten times a second, to find nothing to send. The sixth node is a parent of sixteen in the log's tree, like sixty others.
Reads still get a round of their own, and [a late leader](late-leaders.md) is found by them, not by heartbeats. The price is slack: an idle leader that stalls
for 0.7 s may now be replaced, where it took 0.9. Two rounds a second were cheaper still on the development machine (1.1% against 1.5), but would leave no room for one to be lost.

The margin is thin. The virtual machines charged about twice as much for the first row, so there a voter would probably still be above 1%.

## What waits for peers

Frames had 256 MiB for each peer and parts as much again, with no bound on the sum. A broken stream even kept its frames until it was replaced. One shared limit would let a few paused
peers take the room of all. So a peer's queue now grows only while it is smaller than what is still free (214256c), of 512 MiB for frames and 2 GiB for parts. That is the dynamic threshold of
packet switches (Choudhury and Hahne, 1998). A lone paused peer gets as much as before. Beyond the limit each peer may still have 256 KiB of frames and 1 MiB of parts, or one message if that is larger.
Parcels were bounded already.

## Wrong guesses

- **That the voters' idle cost grew with the cluster,** through the lists of who is alive or the planning of moves. It was the same on 80 nodes as on 1,000.
- **That a repeated call is merely harmless.** A replica whose sync was slow got each small write again by the other corner, which doubled its work when it
  could least afford it. And the second copy of a cancellation found nothing to cancel. Both were found by reading. Copies now share one answer (4502026).
- **The first test of the 250 ms passed without them.** It used a vector search, which goes to several homes and so was hedged.
