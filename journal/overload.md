# Overload with any number of coordinators

In this design, groups of up to 50 coordinators pooled their counts of searches to decide how many to refuse. A
coordinator that saw only four searches a second could not tell an overload from bad luck, and 392 of them had collapsed
a cluster. The design has been replaced, but its model of a cluster still tests admission.

[The door](the-door.md) replaced the throttle described here, and [one scheduler](one-scheduler.md) then replaced the door and the pools.

**Problem.** [The first admission](load.md#admission) let each coordinator judge from its own searches, and always
admitted 16. With 392 coordinators that was four seconds of work, and the cluster collapsed. At four searches a second a
coordinator has no evidence: two late searches may be bad luck.

## Where the signal comes from

- **Workers report their queue on each reply.** Not built. On 400 machines the queue was in sockets and async threads,
  where a worker's count of scans doesn't see it. And a coordinator that refuses everything hears no more replies.
- **Counts ride on the reads of the log.** Not built. A node would report only when a search arrives, so a search's end
  would be told a quarter of a second late, and the log would know about searches.
- **Pools** (kept). Up to 50 nodes tell one of their number what was offered, what ended and what is at work, at most every
  150 ms and only when there is news. It runs the same throttle as a busy coordinator does, and answers with the share to
  admit. That is one small call for each search at most, beside its hundreds of frames. It sees a queue wherever it is. A
  coordinator at which 100 searches end a second stays out of the pool, so its own troubles refuse nobody else's searches.

## The model

`search/src/admission/model.rs` runs the real gates and pools in virtual time. Its cluster shares its cores among all
searches, at first did twice as much with a queue as without, and does less again once the queue is a second long. Load has the
benchmark's bursts. The *highest rate* is found with no gate at all. When searches cost nearly the same they are all late
at once, which is the hard case, so it is the one shown. The first four rows are from a throwaway draft of the model, over 20 s.

| | served in time at twice the rate, % of the highest: 1, 10, 100, 400 coordinators | refused at the highest rate, % |
|---|---|---|
| the first admission | 97, 95, 73, 4 | 0 to 4 |
| a controller on the queue and its slope, on each coordinator | 104, 104, 19, 4 | 0 to 5 |
| the same, pooled | 104, 104, 103, 102 | 5 to 6 |
| pooled, shedding from 1.5 times the recent peak rate and 0.6 s of queue | 102, -, 102, 101 | 10 to 11 |
| pooled, shedding from the first late search | 107, 102, 104, 102 | 1 to 4, even at 97% of it |
| pooled, from a tenth late, or 1.8 times the peak and 1 s of queue (bb2e28c) | 107, 102, 104, 102 | 0 |

The model collapses the first admission as the machines did, which is our only reason to trust it. Over 100% is possible
because the highest rate leaves room for bursts. With half of the cost left to chance, the last one serves 115 to 116%.

What it taught us:

- **The first second of an overload looks exactly like a burst.** Every rule that acted within it refused bursts too. So we
  wait, and lose about that second.
- **One false start costs percents**, since shedding then drains a queue that would have been served in time.
- **Admit what ends, not a fraction by the queue.** The share is the rate of endings over the rate offered, corrected
  towards the level. So the loop's gain doesn't depend on how great the overload is.
- **It must not settle quickly.** At 0.25 s in place of 0.5, pooled counts came too late and the queue swung: 88% in place of 103%.
- **A slight overload was the worst.** At 1.2 times the rate, shedding ended between bursts and began late again: 72%. It now
  stays wary for 6 s, which gave 94 to 104%.

## What 100 machines showed

All coordinated, with that version. On 20,000 documents each, twice the rate left about 4,300 of 4,500 a second served. On 100,000
each, where scans are the limit, only 73% were served over 10 s: by the second, 1,561, 475, 805, 829, 1,332, 1,305, 1,817, 1,970,
1,606 and 1,968. And just past the highest rate it refused 4%, where the first admission had refused 0.3%.

The model had been too kind. It now does four times as much with a queue, also starts from a tenth of the load, gives searches up to 450 ms
that no core can shorten, and counts 15 s. That showed three mistakes:

| | before | after |
|---|---|---|
| A step up in load was taken for a surge. Now a surge has to last 1.2 s. Refused at the highest rate, at worst: | 44% | 0 |
| Shedding began from the rate of endings, which a growing queue depresses. Now from its peak. Refused after a stall: | 9.6% | 0 |
| It drained the queue after a burst by refusing. Now it refuses only while more arrive than end, and its wariness needs a full queue. Refused at 1.04 times the rate: | 8.1% | 0.2% |

At twice the rate the model now serves 94 to 126%, and at 1.2 times 82 to 116%. Never lowering the capacity while the queue is
short was tried too: searches of equal cost end in clumps, which it took for capacity, and it served 17%.

These changes were not in a run on 40 machines (2ad7a83), in which twice the rate left 112% served.

**Where it is weak.** A sudden five times the rate builds four seconds of queue before anything is refused. With the surge at 1 s the model
then served 66 to 94% over 15 s, and next to nothing where costs are equal. At 0.7 s that was better, but slow searches were refused at
70% load. A sudden stream of searches that take nearly the goal on an idle cluster must still look like a surge.

The grace after an election is gone, since a leader that changed often would have turned admission off. Instead the wait
for the log doesn't make a search count as late. Work is not dropped at the goal: only a deadline or a client that leaves ends it.

## A load that begins on an idle cluster

On 400 machines, a load well under the highest rate had 4 to 5% refused for four seconds, a minute after an overload, and 20% just
after one. The model had always begun from some load. From none it refused up to 8.9%. The idle time itself counted towards a surge, and
a throttle that had been shedding came out of it with no capacity and still wary. Now a goal in which nothing arrives or ends clears all but the
peak rate, and the model refuses none. That was not tried on the machines.

## A budget for hedges

A coordinator earns one move to another replica for every 20 shards that it asks about, and saves up to 512. Hedges may use
the upper half. When the rest is nearly gone too, silent nodes get 1.6 s in place of 0.4. Broken links, refusals and lost frames
always fail over, so the budget only ever makes a search wait.

Reading that code showed a second amplifier. A node that had yet to answer was probed every 100 ms, so a search that waited a
second cost twenty more frames for each node, just where frames were the limit. The interval now doubles with each answer, up to
400 ms. So a node that stops in the middle of a long scan is given up as much as 300 ms later than before.

In the version that brought both, the highest rate on 100 scan-bound machines fell from 1,820 to under 1,700. The budget allows five
shards for each round there, and 1.2 moved for each search, so we don't think that it was the cause. The slower probes may have been: a node's
price counted all the time since it was last heard, which 71d97f8 mends. A new kernel came in the same version, and the fall was not
seen in the next run, on 40 machines.
