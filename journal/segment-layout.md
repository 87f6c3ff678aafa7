# How a shard is laid out

A shard is a manifest and a set of immutable segments, which hold changes and nothing else. Which versions are dead is
worked out when the shard opens, so there are no files of deletions to keep in step. Checkpoints, merges and copies all
take effect by one rename of the manifest.

A shard must load 4,000 documents a second on a core, take 200 small writes a second without
leaving a search hundreds of segments, fit in 1.3 times its raw size, and survive a crash anywhere.

Unless said otherwise, figures are from `cargo run --release -p tideline-index --example costs --
800000` (768 dimensions, 200 words, one thread, no HTTP and no replication). They are single runs on
a 32-core machine whose load average was 30 to 40 from other work. They are of the first version:
[loading and size](loading-and-size.md) has what changed, and later figures.

## Segments hold changes and nothing else

A segment is a batch of (id, number, digest, content), deletes included. It does not say which of its
versions are dead: that follows from the next change to the same id, and is worked out at open by
walking all segments in id order. The usual alternative, a file of deletions beside each segment,
was not built. It has to be rewritten at each checkpoint, kept in step with merges and copied with
the segment, and each of those is a place to get a crash wrong. The price of deriving it is a walk
over all history at every start: opening took 0.7 s for 800,000 versions and 1.0 s for 1.6 million,
from the page cache, with the checks and the copies to the heap included.

A file is named by its BLAKE3 hash. An import can therefore put a peer's files beside the shard's own,
keep those that it already has, and switch with the same manifest rename that a merge uses. Checkpoint,
merge and import share that one commit. The next manifest is written before any draft gets its final
name, so a full disk fails while the new files are still drafts that are safe to delete.

A checkpoint is a merge whose inputs are in memory. That saves a code path and a level of merging.

## Small writes are merged by the write itself

A merge of files takes many seconds. If recent segments waited behind it, 200 writes a second
would leave thousands of them. So `apply` merges the small ones in memory, at most 4 MiB at a time.
With 5,000 writes of one document and no checkpoint, a write cost 236 µs in all, the longest took
19 ms, and a search had 20 segments where it had 4 before. In earlier runs, at a load average of up
to 60 and with the earlier term dictionary, the longest took 53 to 86 ms.

## Text is compressed one document at a time

On the text of Debian's `dict-gcide`, cut into 27,000 documents of 200 words (1,282 bytes) and
shuffled, through zstd's Python binding:

| documents a frame | level | size | to compress a document | to fetch one |
|---|---|---|---|---|
| **1** | **1** | **0.526** | **9.0 µs** | **4.2 µs** |
| 1 | 3 | 0.523 | 10.9 µs | 3.8 µs |
| 12 | 1 | 0.436 | 5.5 µs | 19.4 µs |
| 48 | 3 | 0.402 | 5.7 µs | 54.1 µs |

Blocks of 12 would save 115 bytes a document, under 3% of a document with its vector. But segments are
ordered by matter and id, so every merge interleaves its inputs and would have to inflate and compress
every block again. Single records are copied as they are. They also let one document's content be
dropped without touching another's, and its digest is stored apart, so a purge can keep the chain.
For a collection without vectors the 9% matters more, and a trained dictionary is the thing to try.

## Attributes are inverted

A column is the sorted distinct values and the ordinals that hold each, for all three kinds alike. A
filter reads only what it passes. One matter (13% of 800,000) took 94 µs and is a plain range; one
custodian (1.3%) took 118 µs. A wide `range` sets a bit for each document that it passes.

## Where the time and the bytes go

Loading ran at 5,657 documents a second: 92 µs to prepare a document, 1 µs to apply it, 36 µs in
checkpoints and 47 µs in merges. Before commit 125398b changed the term dictionary, it was the largest
share of a profile, since small segments pay for it again and again. It showed in their size too:

| bytes a document, in a segment of | f32 | record | postings | codes | rows |
|---|---|---|---|---|---|
| 11,000 | 3,072 | 613 | 1,155 | 788 | 85 |
| 88,000 | 3,072 | 618 | 748 | 788 | 85 |
| 233,000 | 3,072 | 619 | 656 | 788 | 86 |

The files were 1.26 times the raw text and vectors at 800,000 documents, 1.30 at 120,000 and (with the
earlier dictionary) 1.38 at 60,000: the target of 1.3 is met only by shards that are large enough.

The heap held 1,346 bytes a document, against a target of 1.2 KB beside the page cache for text. That
is a miss if the term lists count, since we keep them on the heap on purpose (see
[checksums](checksums.md)). Each dead version keeps its row there too: after the corpus was rewritten
once it was 1,574. A first version of the example measured growth of the resident set and reported
693; the allocator had reused memory. It now counts at the allocator.
