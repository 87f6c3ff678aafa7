# Segment format 2

A segment's file is a directory of named sections, any range of which can be read and checked alone. A node keeps in memory only what nearly every search reads, and
nothing at all of a segment without live documents. That halves the heap: 541 bytes a document instead of 1,084, and none for an old version instead of 170.

[Vector files](vector-files.md) has loading, [quick starts](quick-starts.md) the start, and [planar codes](planar-codes.md) the codes.

## The problem

A profile of `c7f73982` showed that three replicas of 5 million documents needed 16.5 GB of heap before any cache.

| | format 1 | why |
|---|---|---|
| Heap for a document | about 1,100 bytes | Each block interleaved all twelve planes, and the rows were one MessagePack value with one checksum. Both were loaded whole or not at all. |
| Heap for an old version | 170 bytes, for good | The same rows, a hash table of all ids, and the log of removals. |
| Deletes and patches, which nothing limits | two mechanisms, *idle deletes* and *shelves* | Each took rows out again after they had been decoded, and found them by parsing the stored value. |
| A start | 34 to 49 s | Checksums for ranges were made by the pass that first read everything. |

## Results

One replica of 5 million documents of the shape `embedding`, release builds, eight cores of an idle AMD EPYC, `benchmarks/footprint.py`. **Each program was loaded once**, and the searches' answers were not checked in this run.
The heap is anonymous memory less that of an empty node. The new program was restarted with `--memory-limit 5GiB`, in no control group.

| | `c7f73982` | `073ab147` | target |
|---|---|---|---|
| Heap for a document, after a start | 1,084 | **541** | 550 |
| The same, after 3 s of searches by 64 clients | 1,093 | **565** | 550 |
| Disk for a document | 5,192 | 5,156 | no more |

The second row misses. Its extra 120 MB hardly grows with the corpus: a tenth of the documents, in a control group of 640 MiB, added 90 MB. I take it for the heaps of the scan threads, but didn't trace it.

## The file

```text
sections    each is followed by a table with the CRC-32 of each of its pages
directory   for each section its name, offset, length, page size, and the CRC-32 of its table
footer      the directory's length and CRC-32; "TLSG"; 2; the CRC-32 of the footer
```

The manifest has the directory's BLAKE3 hash, so a start can trust a file without hashing it. A later section needs no new version. Integers take as many bytes as the largest in their array needs,
and an array that says nothing is absent: the ends of ids that have one length, the order by id if that is the order of the rows, the numbers of a single write.

The sizes are those of a segment of 380,000 documents with ids of 14 bytes.

| section | bytes a document | in memory while the segment has live documents |
|---|---|---|
| `codes`, `plane/N`, `measures/N` | 820 | 410: the first six planes. The others while the node has room. |
| `vectors`, `row_map`, `vector_places` | 3,075 | 7: the places, and a checksum for each row |
| `records`, `record_ends` | 623 | 4.6 |
| `postings` | 562 | about 81: dictionary 17.5, its hash table 8, lengths 2, checksums 4.4, the longest lists about 49 |
| `upserts/ids`, `by_id`, `numbers`, `id_filter`, and `lengths` | 22.5 | 22.5 |
| `upserts/digests` | 32 | none |
| `column/NAME` | 3 each | 4 and its keys, once it has been used |
| The tables of deletes, purges, erased changes and patches; `edits`, `chains`, `parts` | by change or write | none |
| `removals` | 12 for each dead version | 16 for each |

## What differs from the first design, and why

**One kind of checksum.** The design had three: pages, a sum for each f32 row, and a salted CRC at the end of each record. A page size for each section gives all three with one reader.
For `vectors` it is one row, so the kernel still checks a row in the pass that scores it. For postings and rows it is 512 bytes, since most reads are a few dozen, and otherwise 4,096.

**The ids of live segments stay in memory.** They were to be front-coded and read on demand. But a shard returns an id for every f32 row that it reads, and breaks ties by id, so cold ids would about double
a search's disk reads to save 4% of the heap. UUIDs cost 22 bytes more than the figures above. A Bloom filter of 12 bits an id and a binary search replace the hash table. Unlike a stored hash table,
that has no worse case than the binary search for ids that were chosen to collide.

**A table for each kind of change.** An ordinal then tells its kind with no read, purges can be listed without passing over deletes, and nothing but upserts is ever pinned. Idle deletes and shelves
are gone. A sweep in the order of write numbers now takes a pass over two or three bytes a row for each batch, and keeps the lowest.

**No files of removals.** A checkpoint would have rewritten one for each segment that it touched, and copies, scrubs and purges would have had a second kind of file with a state of its own. Instead a merge writes
the removals that are *saved* into a section of its output. A file of history therefore has its complete log, and reads it only for an old snapshot. Later removals are found at the start, by asking the
older live segments' filters. A version whose removal isn't saved yet counts as live in a merge, or a checkpoint would hold the effect of a write beyond its own number.
A file that dies in place is rewritten once, to move its log out of memory.

**No sample section.** The estimate of the cutoff found a sample that costs nothing.

**Only planes are pinned by room.** The design pinned ids and f32 rows too, for fear of a system call for each. `OpenFile::cached` lends cached bytes without one, so that would only have doubled the page cache.
Sweeps note which late planes they missed. Once a second the node pins those, earliest plane first, up to 40% of its limit. It unpins all beyond 50%, and before any reservation would be refused.

**Fewer lists in memory.** With every list of 4 KiB or more, the parts above came to 570 bytes.

| lists of at least | 4 KiB | 8 KiB | 16 KiB | 32 KiB | 64 KiB |
|---|---|---|---|---|---|
| bytes a document | 93 | 72 | 57 | 44 | 31 |

The threshold is now a byte for each 16 documents of the segment, between 4 and 24 KiB. Segments of up to 65,536 documents are as they were. For a larger one, a search copies and checks at most 24 KiB more
for each term. I estimate that at a microsecond or two, and didn't measure it.

## Old segments

A node writes format 1 until the cluster's version is 5, since replicas copy each other's files. Two readers for rows would have kept shelves and idle deletes alive, and converting in memory could have kept a full node from
opening. So an old file's rows are converted at each open into a temporary file that is removed at once. If the disk refuses, they stay in memory. From version 5 on, merges rewrite the old files one at a time.

## Limits

- A look-up of an id that isn't live, as for a conditional write of a new document, reads one page of a filter from each file of history. Those pages are in the page cache at best, and small look-ups run on async threads.
- A search of an old snapshot loads whole files of history, as it did before. They are [reserved by now](bugs/memory-and-time/bug-old-snapshots-outgrow-memory.md).
- A merge still holds its rows, postings and planes in memory.
