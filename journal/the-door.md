# Searches wait at the door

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
