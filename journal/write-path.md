# The write path

A write is stored and indexed on a majority of each shard's replicas before one small record commits it in the log.
Indexing first made loading 4 to 10% slower, but kept searches during a load three to four times quicker at p99. Each
node appends the data for all its shards to one log, so that they share a sync.

## Index before the commit

**Problem.** A search must see every acknowledged write, so it waits until the replica has applied it.
If indexing comes after the commit, every search during a bulk load waits for indexing.

We built both. Three node processes on one machine, 4 shards, 3 replicas; four clients load 120,000
documents (768-d, 200 words) in writes of 2,000, while one client sends a two-word search, one at a
time. Dev profile, alternating runs, on a machine that was busy (load 30 to 39 on 32 cores).

| | documents a second | search p50, ms | search p99, ms | searches finished |
|---|---|---|---|---|
| before the commit (kept) | 23,963; 21,522; 19,722 | 24; 38; 35 | 107; 129; 116 | 119; 92; 114 |
| after it (`6ec8af9`) | 25,732; 22,359; 21,919 | 60; 103; 170 | 450; 406; 467 | 38; 39; 28 |

With so few searches the p99 is nearly the worst one, but the gap is plain. Loading was 4 to 10% slower,
since a client now waits for its own indexing; that wait is also what holds a bulk load back. Prepared
parts sit in a bounded cache, and a miss only means indexing again.

## One log of parts for each node

A write that touches 400 shards would cost a node one sync for each of its replicas if each had a
write-ahead log, and more with a file for each part. One append-only log takes whatever arrived during the
last sync in the next. We did not build the others. Its cost is that one needed part pins a whole file, as
happens when a replica is dead, so a file that is three quarters garbage is rewritten.

**Parts are salted.** The design named a part by its content alone. Then two writes with equal content
share a part, and a node that sees one trimmed can't know that the other isn't about to commit: it has to
keep every part until it expires, 50,000 positions later. After a bulk load an idle cluster would never get
there, and would keep its data twice. With a random salt for each request a part has at most one commit and
goes as soon as that is trimmed. In the run above a node had 193 MiB of parts when the load ended, and none
23 s later. The cost: a client's retry stores its parts again. Hash chains ignore the salt.

**Expiry is not on disk.** A restart registers a new incarnation, after which no commit can count on what
the last start stored. So the node only has to wait for its registration before it collects.

## A write begins with a fresh ledger

It costs a batched round trip to the leader. Without it, a write could be admitted against the schema of
a collection that has since been dropped and made again, and to try again we would have to keep a second
copy of a 64 MiB request. Writes of 8 small documents took 6.2 ms at the median and 15.6 ms at p99 in the
same cluster, this included. It is the first thing to remove if that ever matters.

## A paused replica

A write goes on at a majority, and its calls to the others run on. Those to a paused node hold their bytes
until they time out, so each peer has a budget. With one of three nodes paused for 10 s of a bulk load, no
write was refused.
