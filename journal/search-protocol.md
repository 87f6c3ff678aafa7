# The search protocol

Each shard ends its answer with a floor, and with the number of its candidates at or before that floor. The coordinator
serves a result only if it holds all of those and the floors show that nothing withheld could rank. Both numbers are
facts about the snapshot, so lost, repeated or reordered messages can't make the proof pass wrongly.

The aim was the plain scheme, in which the coordinator streams its k-th best back, in a shape that can
later reach 400 nodes at 10 ms of coordinator CPU a search. The argument for safety is in
[docs/explanation/safety/searches.md](../docs/explanation/safety/searches.md).

Reports and what a shard keeps have changed since: see [predicted cutoffs](predicted-cutoffs.md).

## What a shard counts

The design had each shard end with "the number of hits that I sent". On paper that fails once any
frame can be repeated. A repeated request that arrives after its scan has ended runs again under the
same attempt id, hears other cutoffs and sends other hits. A hit from one run can then make up the
count for a hit lost from the other.

Remembering finished attempts would stop that only until the node restarts or the memory expires.
Instead the count is of *candidates at or before the floor*, and the coordinator counts distinct keys
up to the floor. That set is a fact about the snapshot, whichever run or replica sent its members. So
frames need no sequence numbers, a node keeps nothing about an attempt that is over, and a hit that was
reported early is not sent again at the end.

## How much to report while scanning

The literal scheme reports every candidate that beats the cutoff. But before the first cutoff arrives
everything beats it. Ids are hashed to shards, so the coordinator learns almost as much from each
shard's best 1.5 k / shards + 1. This only paces the reports: the rest are sent at the end if the cutoff
hasn't ruled them out by then.

Both were run on the production state machines, with no network: 400 shards on 400 nodes, 10,000
uniform scores each, all scanning in step, one run each. The other variant is `reports: goal.k` in
`Ranker::new`. Hits that reached the coordinator:

| a cutoff's delay, in scans | k = 10: all | the best few | k = 10,000: all | the best few |
|---|---|---|---|---|
| 0 | 4,233 | 1,021 | 187,930 | 59,367 |
| 1/16 | 6,200 | 1,506 | 310,097 | 59,384 |
| 1/4 | 10,195 | 2,093 | 1,044,141 | 59,385 |
| 3/4 | 12,309 | 2,518 | 2,058,630 | 132,417 |
| 1 | 13,890 | 5,165 | 4,000,000 | 4,000,000 |

With no protocol at all it would be 4,000 and 4,000,000. So at k = 10 the literal scheme sends *more*
than no sharing, even with no delay, and ours does when the cutoff comes too late. At k = 10,000 we are
three times over the target of 20,000, and a cutoff that misses the end of the scan saves nothing. Both
are for quotas and prediction to fix.

Decoding and ranking took the coordinator 1.9 to 2.8 ms at k = 10, and 22 ms at k = 10,000 with no delay
(wall time on a busy machine; sending and the network are not in it).

Neither end uses a timer for advice. A shard reports when 1/32, 1/16, ... 1/2 of its scan is done. The
coordinator sends a cutoff once more than k/2 new hits have beaten the last one, and more than one for
every four nodes. That came to about 3 cutoffs a node at k = 10 and 8 at k = 10,000, however long the
scan lasts.

## Telling a long scan from a dead node

A timeout on the answer can't do it: an export may scan for seconds. The coordinator probes a node that
has been quiet for 100 ms, and the node answers at once, beside the scan, with the shards that it is
still working on. That one reply also finds lost requests and lost endings, and the probe renews a
lease, so a scan whose coordinator died stops after 2.4 s. A search that takes under 100 ms sends none.

After 400 ms of silence the shards go to another replica. A fixed limit would go round the replicas for
ever on a slow network, so it doubles each time a replica is tried again, four times at most. Time is
counted in ticks, so a coordinator that was paused doesn't wake up and blame everyone.

A silent node is avoided until it answers a probe that no search waits for. Forgetting the suspicion
after a while would be simpler, but then some searches would pay the 400 ms again for as long as the
node is down. These numbers are reasoned, not tuned.

On five real processes (a busy machine, 120,000 documents, one client, hybrid searches with a median of
about 20 ms), each node in turn was paused for 3 s. No search failed, and each time exactly one was
slow: 415 to 419 ms four times, and 1,445 ms once, probably when the node led the log. After a kill,
none was. With many clients, every search begun in those first 400 ms is slow; hedging (79fcf97)
was added for that.

Statistics and documents travel as frames through the same machinery, not as calls. They get failover
for nothing, and the design's measurement of 95 µs for a stream against 6 µs for a batched frame rules
out a call for each of 400 nodes.

## The model check

Switches in the proof would put test code in the one function that should have none. A rule is taken
out by rewriting each reply on its way in, to say what that rule wants to hear. Each of the seven cases
gives a wrong answer within 11 steps. The shortest for the hit count needs no loss at all: an ending
that overtakes a report is enough.

Two shards of two documents with any one fault make about 100,000 states, and passed at once, as did the
hostile channel. Two faults make 71 million, and that check was nearly given up as too slow. After 13
minutes it ended with a wrong answer:

1. A request is repeated, and the first run reports a hit. The report is delayed.
2. The first run ends. Its ending, with the right snapshot, says that there are two hits.
3. The second run scans another snapshot, and its report arrives in place of the delayed one.

Only endings named their snapshot and statistics, so one run's ending vouched for the other's hit. We had
thought of this case and dismissed it, since the same request means the same snapshot. But the rule exists
for a replica that gets that wrong, and a rule that holds only while it isn't needed is none. Now every
frame of hits names its basis, for about 35 bytes. The same check then passed (71,092,532 states, 56
CPU minutes). It is kept as an ignored test, and the case itself as a quick one.

### Two faults and a third shard

A second fault multiplies the states by 200 to 350. With one, the five documents on three shards have 397,000, so the check with two was stopped unfinished twice. Four smaller scopes replace it.
Two of them begin when the first cutoff has been sent, so they have no fault before that. One replica in place of two saved nothing, and an empty shard alone too little.

| scope | states |
|---|---|
| A document in each shard, and the best one or two | 1,019,622 and 1,027,943 |
| A cutoff is on its way | 18,112,121 |
| The last cutoff is on its way | 9,501,065 |

All pass. With the two scopes of two shards they took 22 minutes of CPU in an optimised build, and under six minutes on six busy cores. In each, a coordinator that ignores the floor of the third shard's second attempt
serves a wrong answer with two faults, and none with one. Pages of hits and estimates that are too high meet a third shard with only one fault.
