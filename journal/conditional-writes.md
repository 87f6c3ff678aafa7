# Conditional writes, and the hashes that judge every check before a commit

A commit carries a 40-bit hash of each of its ids, and the cluster state keeps those of the latest writes in one window of 5 MiB.
A write that was checked at some snapshot is sent back for another check only if a later write shares a hash with it. The shards
then decide by whole ids, so `if_unchanged_since`, patches and confined keys are never refused because of other documents.

## The problem

The log knows no documents, so a precondition is checked on the shards and the commit says at which snapshot. Something must then
tell the log whether a write in between mattered. Up to version 4 that was 128 bits for each part, kept in the shard's queue.

- A part of 600 ids sets nearly all 128 bits, so a large write overlapped every other. That was patched twice, each time with a quicker
  second check that had to fit between two rivals ([confined keys](bugs/memory-and-time/bug-e19-bulk-tagging-beside-a-load.md), [purges](bugs/archives-and-purges/bug-c-large-patch-beside-purges.md)).
  The first of those then [let a key overwrite a hidden document](bugs/access/bug-d-hidden-between-two-rechecks.md).
- The queue is trimmed moments after a purge, and a trimmed write counted as having changed everything
  ([a slow check beside purges](bugs/memory-and-time/bug-e-slow-check-beside-purges.md)).
- No quicker check can help under a steady stream of writes, since some write always lands within the last round trip. A bulk import with a
  condition on every batch is exactly that.

## Options

Only the chosen one was built. The figures for the others are arithmetic.

| option | why not |
|---|---|
| Whole ids in the log | Up to 256 bytes each, to every node of the cluster. |
| Decide when the replicas apply the write | A write is atomic across shards, so they would need a second round to agree, and the write would have its number before its outcome. |
| A Bloom filter of a fixed size | Any fixed size fills up. With 1 MiB and a million ids, one in nine single-document rivals collides. |
| 32-bit hashes | A million ids against 20,000 rivals collide 4.7 times on average, if they are in one shard. Worse, a collision is permanent: one busy document that collides with a batch starves it, and that has one chance in 4,300 for each busy document. |
| **40-bit hashes** | 0.02 collisions, and one chance in a million. Each further byte adds a fifth to the log's growth. |
| A window in each shard | This was the first plan. Its bound is multiplied by up to 4,096 shards and by any number of collections, and a commit would copy it for each shard that it touches. It would also have to be cut up by a split. |
| A window of one minute | The rules have no clock but a tick every ten minutes, and a minute has no bound in bytes. |
| **One window for the cluster** | One bound, whatever the layout. A busy collection shortens it for the others: at a million ids a second it covers one second. |

The window holds 2^20 ids, and a write counts as 64 more. Every command copies the state, so the writes are in shared blocks of 64.
Each tick drops what is older than the tick before. A check from before the window falls back on the shard's queue, as in version 4.
So does a write of over 2^20 ids, which has no hashes. A condition on so large a write is refused as `too_large`.

## What the shard answers

`View::standings` finds an id's last version, the first delete and the last purge after it, and its last patch. Three things were not where I first looked.

- Patches may be shelved, so their rows are not in memory. The log of each attribute has them, and thinning keeps each document's last.
- A second purge of one id is idle, and some replicas set it apart. It still counts, so those are searched by checksum.
- A patch that names no attribute left no trace in any of those logs. The comparison with a plain walk through all writes found that.
  It is now logged under the empty name.

For a confined key, a purged version can't be judged, since its attributes are gone. Answering `conflict` would let the key find by bisection
when a hidden document was purged. So it counts as hidden, unless the filter tests only the scope, which a purge keeps.

## Two shortcuts

If the window reaches back to the condition's snapshot, the write is committed as checked there, and no shard is asked unless the log refuses it.
That is the usual case of reading, changing and writing, and of every load.

I expected the hashes alone to end the slow check beside purges. They didn't: the purges also expire the write's parts, and each new round began with
the same slow check. The last round now reuses the check of the round before, which was tried at version 4 and which the log then had to refuse.

## What it costs

Three nodes on one busy machine (AMD EPYC, Zen 5), in the optimised development build. "Bits" is the same commit with the hashes switched off.
CPU is that of all three nodes. The builds ran in turn, three times each.

| | bits | hashes |
|---|---|---|
| Writes of one document of 20 words, 2,000 a second (`benchmarks/small_writes.py`): ms of CPU each | 1.67, 1.26, 1.57 | 1.58, 1.72, 1.44 |
| Their entries in a voter's journal, in bytes (one run of 3,000) | 461 | 447 |
| 100,000 documents of about 140 words and 384 dimensions, in batches of 1,000: µs of CPU each | 242, 261, 266 | 249, 268, 256 |
| Their journal, in bytes for each document | 1.3 | 6.2 |
| 400,000 documents of about 4 words, in batches of 5,000: µs of CPU each | 27.1, 25.6, 28.4 | 26.7, 23.4, 28.8 |
| Their journal | 0.2 | 5.2 |

The difference in CPU is below the machine's noise, which for small writes is a quarter. A small write's entry shrinks, since five bytes replace sixteen.
With `"if_unchanged_since": 0`, which asks the shards, the two loads took 297, 254 and 272 µs, and 29.7, 29.7 and 28.8 µs.

Every node gets every hash. At 400 nodes that is 2 kB of traffic for each document, about as much as storing a short one three times. That has not been measured.
