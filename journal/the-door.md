# Searches wait at the door

In this design, searches beyond what the cluster could finish in time waited in a queue at their coordinator, and were
refused only when that queue grew too long. The earlier throttle could only admit or refuse, so in an overload every
search was late together. The queue raised what a model served at five times its capacity from almost nothing to 79%.

[One scheduler](one-scheduler.md) has since replaced all of this.

**Problem.** [Pooled admission](overload.md) passed its model, but served 75% at twice the rate on 400 machines, and
[30% just past the highest rate](baseline.md) on three nodes. We had blamed the load generator for the second. With the generator on
cores of its own it was worse: three nodes of two cores, whose highest rate was about 4,300, served 67% of that in time at 1.2 times the rate,
23% at twice and 10% at four times. At 1.2 times they refused nothing at all, and the median search took over a second.

That throttle could only admit or refuse. A burst must not be refused, and its first second looks like an overload, so it let a second of queue
build up first. But searches at work share the cores. Once there are too many, *all* are late, and a real cluster then does less than the model's
did. No threshold mends that.

## Options

- **Deadlines that travel to the shards, which drop late work.** Not built, though it was our plan. Where cores are shared equally, every
  search gets most of its work and then is dropped. It also misses the queues in sockets and async threads.
- **Admit all, and evict the youngest.** Not built: on 400 nodes an eviction is hundreds of frames, and bursts would be evicted too.
- **Tickets from the pool's keeper.** Not built: a call before each search, and a paused keeper stops them all.
- **A limit for each coordinator.** Not built: at four searches a second that is two places, and chance decides who waits.
- **A wait** (kept). There is room for as many searches as end in the time that one may take. The rest wait at their coordinator, where they
  cost nothing. The throttle turns "so many too many" into an age, and every door lets in those who are that old. An age needs no tickets, and is the
  same for one door or fifty. Refusals begin only when the line is too long, so there is time to tell a burst or a stall from an overload.

## In the model

The model's cluster is as it was. Served in time, in percent of the highest rate; the worst of four clusters, each with 1, 10, 100 and 400 coordinators:

| times the rate | before | now |
|---|---|---|
| 1.2 | 82 | 93 |
| 2 | 94 | 92 |
| 5 | next to nothing, so the assertion had been removed | 79, and it is back |

It refuses none at the highest rate, or after a stall of 1.5 s. **The constants were tuned on this model,** mostly one at a time over two seeds, so its
passing says less than the runs below. Its bound on refusals after an overload, 1%, is met only just.

## What went wrong on the way

- **The first draft killed two nodes of three.** Callers read the clock before they take the lock, so an age could be negative, and `Duration` panics. The model has one thread.
- **A stall was refused.** After 1.5 s without endings 12% were, since the line was long and the cluster still gathering speed. A stall now excuses its line.
- **A floor of 32 searches was 0.6 s of a cluster that does 50 a second.** A test on real nodes in simulated time showed that, and worse: behind a queue in the *network*
  nodes look silent, so shards moved to the back of the same queue. It served 599 of a possible 1,000. Without a shortcut that admitted all below the floor it was 732. With half the floor, and no
  hedges or early moves while shedding, it is 1,053 (a few searches never cross that link).
- **Shedding didn't end.** Chance kept the share just under 1, and the next burst was refused. We guessed two other causes before we printed the state.
- **A middling line lasted.** At 1.1 times the rate it was too short to alarm and long enough to make 40% late. Now 1.5 s of that is an overload too.
- **Searches that waited for something else closed the door** (df2827e; two readers found it independently). With a lost shard in one collection, 423 of 480 searches of *another*
  were refused, and twelve long searches held up a trivial one for 5 s. Our first cure ignored all searches at work whenever those that ended were quick. It collapsed at five times the rate,
  and failed with one search in twenty stuck. Now each search is set aside once it is twice as old as the slow ones that are served, and one may always try if none has begun for 0.3 s.
  That trial has to be a token for one door: as a shorter wait for a whole pool, it let in hundreds.

## On real nodes

`benchmarks/overload.py` jumps from 70% of the highest rate to more, for 15 s. Eight nodes of one core with 40,000 documents each, on a machine whose other cores
were busy. One search for the highest rate gave 1,972 a second before and 1,681 after, which alarmed us. But at 1,900 both answered 99.9% or more in time, three times each, so we took that.
It may be a tenth too low. Old (a00251c) and new (84fdd0a) then ran in turn:

| times the rate | | served in time, % of that rate | late, % of all | p99 ms of the answers |
|---|---|---|---|---|
| 1 | old | 100, 99, 100 | 0, 0.1, 0 | 577, 770, 731 |
| | new | 100, 99, 99 | 0, 0, 0 | 727, 801, 466 |
| 1.2 | old | 118, 111, 80 | 1.5, 6.9, 29 | 1,037, 1,299, 1,872 |
| | new | 115, 109, 111 | 1.0, 1.6, 0.9 | 1,000, 1,083, 993 |
| 2 | old | 96, 81, 88 | 18, 22, 15 | 2,316, 2,528, 2,836 |
| | new | 125, 121, 117 | 0.4, 0.5, 0.3 | 953, 975, 932 |

The three nodes from the top of this page went from 67, 23 and 10% to 114, 116 and 99% (df2827e, once each). [Another entry](results-on-small-clusters.md#overload) has the runs with pools and on separate machines.

**What it costs.** When shedding begins, those in the line are refused after waiting up to 0.7 s, and not at once. At twice the rate that is about a tenth of the refusals
of 15 s. At 1.2 times, where shedding starts afresh with most bursts, it is over half, and 3 to 8% were refused where the old code sometimes got through with late answers.

**Where it is weak.**

- 35 nodes of a fifth of a core, on the busy machine, served 82, 96 and 76% at 1.2, 2 and 4 times (df2827e, before the cure for a middling line).
- At four times the rate the eight nodes served 68% (old: 39%), and 6% got no answer (52%). Their load generator had one core and was probably part of the queue.
- A refusal comes after the request has been read and parsed, so a flood still takes cores from the rest.
- All searches share one line. Dear ones can't be refused before cheap ones, nor one client's before another's.
- It has not run on 400 machines, where the old one missed its target. Only the model has had that many coordinators.

## A queue that it did not see

`tideline bench` with its own three nodes, on the same 32 cores, [still collapsed](baseline.md#again-at-d624f75): 2,413 a second were served in time
of 18,000 offered, where 11,185 of 12,000 had been. Two nodes each had 6,000 to 7,600 requests in flight, but only 400 to 1,400 were with the searcher.

We guessed at bodies not yet read, and at large answers on slow threads, and planned to count a request from its first byte to its last. All wrong. Reading
the handler line by line for anything that waits, we found that every search took the signing key from behind a `tokio::sync::Mutex`, *after* it had left admission.
That lock was held for a microsecond. But it is fair: once one task has had to wait, it is handed from sleeper to sleeper, and each must
first be scheduled. On busy cores that takes longer than the gap between two searches, so the line never ends. It needs one unlucky moment to
begin, which is why it struck one node and not the next, and some steps and not others.

The key is now behind an ordinary lock (b691ac1). Three nodes and the load on 12 cores of a busy machine, at 1.6 times the highest rate, once each:

| | the most requests in flight that the searcher didn't have | served in time | no answer in 3 s |
|---|---|---|---|
| before | 7,029 | 65% | 9,210 |
| after | 14 | 114% | 0 |

In two other steps the old code was lucky, and served 91 and 97%. No other async lock is taken by every search.

## Over HTTPS

Every figure above is of plain HTTP. With keys and HTTPS, as in any real cluster, three nodes answered under 100 searches a second in time of 7,500, and hardly refused any. A search
in flight needs its own connection, so a burst opens thousands. Their handshakes took over half of all cores. That made searches slower, so clients opened more, and hung up
on others, which then had to be made again.

The cost was the key exchange on P-384. We first put X25519 at the head of the client's list, and then of the server's, and nothing changed. `openssl s_client` and the library's source showed why:
a rustls server ranks the groups by itself, so P-384 must be left out (b465a8b). The peer port had the same fault, with a test that only looked at the list. The test now makes a handshake.

Searches a second in time. Each is one step of 10 s that begins with no connection, on a busy machine:

| offered | 4,500 | 6,000 | 7,500 | 12,000 |
|---|---|---|---|---|
| before: four tries, with the load on the nodes' 12 cores | 2,715 to 4,452 | 52 to 3,433 | 75 to 91 | 44 to 65 |
| after | 4,466 | 4,916 | 4,947 | 2,375 |

**It can still collapse when the clients are short of cores.** Two more steps at 11,000 served 4,224 and 192. With the nodes on six cores and the load on the other six, 2,800 a second was about the highest
rate, and 6,500 left 2,955 and 3,026 served, and 11,000 left 2,386. HTTP/2 avoids the connections altogether, and [was built later](http2.md).

## A burst during an overload

Shedding steered the line to its length within a second, since pooled counts lag. So each burst first lengthened the line, and was refused from it after 250 ms. A door that follows its own
counts has no lag, and now steers ten times as fast. Nine nodes of one core at twice the rate, in turn on a busy machine:

| steering within | ms to a 429, 90th percentile | late answers, of 59,000 searches | served in time, % |
|---|---|---|---|
| 1 s | 257, 55, 254 | 373, 879, 914 | 110, 93, 113 |
| 0.1 s (kept) | 27, 62, 48 | 100, 922, 288 | 111, 124, 112 |
| 0.1 s, to no line at all | 46, 23, 26 | 408, 221, 160 | 106, 121, 110 |

The last two can't be told apart. Pools that steered within 0.5 s failed the model's test at twice the rate.

**Refusals after a wait remain at the start of an overload,** which for a second looks like a burst. We tried never to refuse a search that has waited (5f9d66e), in turn with the rule as it is:

| twice the rate, 14 s | those who waited are | ms to a 429, p99 | p99 ms of the answers | served in time, % |
|---|---|---|---|---|
| nine nodes | refused (kept) | 351, 410, 461 | 960, 941, 1,080 | 109, 118, 108 |
| | served | 45, 41, 50 | 1,540, 1,834, 1,938 | 98, 99, 90 |
| forty, in a pool | refused (kept) | 482, 433 | 1,050, 1,055 | 100, 93 |
| | served | 41, 37 | 1,555, 1,472 | 86, 84 |

Every refusal is then prompt, but the cores go to answers that come late, and the model collapses at five times the rate. We chose the answers.

## Faults during an overload

[A fault run](fault-runs.md#after-relayed-writes-the-door-and-the-ring) had served next to nothing. We paused one node after another, for 1 s in every 1.5, at twice the rate. Nine nodes still served 80%.
Forty on ten cores fell within eight seconds to about 100 searches a second, of 750, with their cores 60% idle.

While shedding, a round did not hedge, and waited 1.6 s on silence. Each of 36 coordinators had to spend a search to learn of each pause. Those searches took up the room, and their
times made the throttle shrink it, until it had fewer places than there were coordinators.

A busy node answers a probe at once, and a paused one doesn't. So a straggler that has left one unanswered for 100 ms is now hedged in an overload too (2448a90).
Served in time, in percent of the highest rate, once each on a busy machine:

| paused in turn | before | after |
|---|---|---|
| none | 94 | 92 |
| four neighbours | 56 | 81 |
| the five voters | 63 | 92 |

A test in simulated time has this case: 626 searches in time before, and 844 after, of a possible 1,000.

**Left as it is:** a pool's next keeper starts with no history. So losing the keeper in an overload costs a second of late answers, and so does its return (109% were served over 18 s). Pausing each
new keeper as it took over left 59%, before this change. At 70% of the rate the keeper's loss refused nothing.

## What it does not cover

**Pools miss the target again** ([the figures](results-on-small-clusters.md#overload)). The highest rate of 56 nodes rose by half, and what they serve under overload by only a seventh, so 113% became 86%. We have no profile of that run. On forty nodes
the first two seconds lost most of a second's answers, and the rest ran at about the highest rate. Each refusal also still costs a parsed request.

Three nodes of two cores, one step of 8 s each, on a busy machine:

- **Only top-10,000 searches,** of which about 900 a second could be held: 644 were served in time of 2,000 offered, and 762 of 4,000. That is short of nine tenths.
- **Small writes have no door,** only a bound on their memory. Beside 2,000 searches a second, 200 writes did no harm. At 1,000, which is about all that those cores can do, writes took 2.8 s and only 212 searches were
  in time. At 3,000 none was, and 85% of the writes failed. The next step was well again. A fixed number of writes at once is no cure: few enough to protect searches would throttle a cluster with slow disks.

## Bursts after a failure

On nine nodes at 70% of the highest rate, [with faults](losing-a-machine.md#figures), 2.2% were refused where the old code would mostly have answered late. We guessed that wariness ran on from burst to burst, and made it depend
on lasting demand (d624f75). Two runs with that refused 241 and 489 searches, and one without it 743, at a lower rate than the first. A case in the model that was meant to show the difference did not: it refused up to 2.5%
with and without the change, against a bound of 2% that we had guessed, and was not kept. So that change is unproven.
