# Segment format 2

A segment stays one immutable file, but becomes a directory of sections, any range of which can be read and checked alone. Which sections
are in memory is then the node's choice, and no longer the format's. Codes get one step for each dimension, and a document may have several rows.

This is the design, agreed before the kernel, the memory work, the early cutoffs and passages are built on it. **None of it is built yet.**
Figures for format 1 are from a profile of `c7f73982` on one shard of 5 million documents of the shape `embedding` (Emerald Rapids), and those for the
new codes from a trial in C. Figures for format 2 are arithmetic.

## The problem

| | format 1 | wanted | why format 1 can't |
|---|---|---|---|
| Heap for a document | 1,102 bytes | 550 | Each block interleaves all twelve planes, and the rows are one MessagePack value with one checksum. Both are loaded whole or not at all. |
| Heap for an old version | 170 bytes, for good | none | The same rows, and a hash table of all ids. |
| A read of an f32 row that isn't cached | a page fault on a scan thread, 25 µs of CPU | 3.9 µs, in batches | It is read through a map, and `dots.rs` guesses from the clock whether that hit the disk. |
| A start | 49 s | 12 s | Checksums for ranges are made by the pass that first reads everything. Removals are found by joining all ids. |
| The kernel, with 64 queries | 4.5 to 5 times its roofline | | A step for each row and plane takes every plane's sums through f32. |
| Vectors for a document | one | up to 4,096 | A code row is an ordinal. |
| An early cutoff | none before two thirds of the shards have reported | | A prefix of a segment is a few matters, and so no fair sample. |

## The file

```text
sections    each begins at a multiple of 4,096 if it is larger than that, and otherwise of 64
pages       for each paged section, a CRC-32 of every 4,096 bytes
directory   a stored value: the counts, the range of write numbers, and for each section its name, offset, length and CRC-32
footer      the directory's length (u32) and CRC-32; "TLSG"; 2 (u32); CRC-32 of the footer
```

The last twelve bytes have the same shape as in format 1, so the version tells the two apart. The file is still named by its BLAKE3 hash, which
copies and the scrub check. The manifest gains each directory's BLAKE3 hash. A start can then trust a directory without hashing its file,
and the directory vouches for the tables of checksums. Sections are found by name, so a later one needs no new version.
Arrays are little-endian and fixed in width, and are used in place.

| section | holds | bytes a document | pinned |
|---|---|---|---|
| `basis` | The rotation, the mean, the steps and the measures' units | shared | always |
| `plane/0` to `plane/11` | 64 bytes of code for each row | 768 | the first six: 384 |
| `measures/0` to `measures/11` | Tail and loss, a byte each, after each 32 dimensions | 48 | with their planes: 24 |
| `row_map`, `duplicates`, `outliers` | See below. Absent if each document has one ordinary vector of its own. | 0 | always |
| `sample` | A copy of the pinned planes and measures for a thirty-second of the documents | 13 | 13 |
| `vectors`, `vector_sums` | f32 rows in the order of the code rows, and a CRC-32 for each | 3,072 and 4 | the sums: 4 |
| `records`, `record_ends` | As in format 1, with the passages' spans. Ends are `u32`. | 618 and 4 | if there is room |
| `lengths`, `dictionary`, `long_lists` | The postings that nearly every text search reads | about 115 | about 115 |
| `lists`, `positions` | The other postings | about 450 | no |
| `column/NAME` | One attribute, inverted as in format 1 | 4 and its keys | once it has been used |
| `ids` | Front-coded in groups of 16 | 6 for Bates numbers, 33 for UUIDs | if there is room |
| `id_filter`, `by_id` | A blocked Bloom filter, and the ordinals in the order of their ids | 1.25 and 4 | if there is room |
| `numbers` | Each change's write number, as an index into `writes` | 2 or 4 | if there is room |
| `writes` | Each write's number, the collection's chain after it, and its part's name | by write | no |
| `digests`, `tombstones`, `patches` | What only history, chains and purges read | 32 | no |
| `pages` | | 0.3 | 0.3 |

That pins about 540 bytes, before columns, and stores about 5,150. Both are just inside their targets, and neither has slack: two columns in use
pass 550. The first thing to give is `long_lists`, whose threshold was chosen when memory seemed free. The second is the sample's last three planes.

### Why pages, and why not for f32 rows and records

A page is what the disk reads anyway, and its checksum costs a thousandth of it. `postings::Pages` works like that already, but has to compute its table at each
start. An f32 row keeps its own checksum, because the kernel that scores a row checks it in the same pass, and a row of 3,072 bytes touches 1.5 pages on average.
A record ends with its CRC-32, combined with its ordinal and the file's random salt. A sector that was written to the wrong place then still fails, with no table in memory.

### Pinned, or read on demand

Every reader gets its bytes from one type. It answers at once if the section is pinned, and otherwise names the ranges that it needs. The job then parks until
`Disk::read_many` has brought and checked them. No section is read through a map, so no scan thread faults, nothing is read ahead unasked, and a bad sector is an error
and not a signal.

A node pins what the table calls for, and then, while its pool has room, `ids`, `numbers`, `record_ends`, the later planes, and last the f32 rows. That matters
for small collections. The top 10,000 of 200,000 reads over 10,000 rows and ids, and at about 1 µs for each system call that alone would lose to a dense multiplication.
A segment with no live document pins nothing, which is how old versions leave the heap.

## Codes

A rotated row is `mean + step × (code − 127.5) + loss`, with `mean` and `step` for each dimension. A row has no step of its own, so sums stay integers across planes,
and the test after any 32 dimensions is `sum + a × tail + b × loss < threshold`. In the trial that was worth 1.18 to 0.95 ns a pair with VNNI and 0.67 to 0.49 with AMX, beyond what
planned depths gave without a new format. It is also what lets AVX2 stay in 16 bits. Rounding needs a written proof, which the trial lacks.

- **A plane is one array for the whole segment,** row after row. Sixteen rows are an AMX tile as they lie, and the other kernels transpose once for all queries. The first planes can
  be pinned alone, and a query whose length lies in the weak planes streams the others in order.
- **The directory suggests how many planes to pin.** The writer counts survivors for its basis's sample: six planes for text embeddings, and all for a flat spectrum. It is advice.
- **Steps and the measures' units belong to the basis.** A query is then coded once for all segments that share one, and a merge copies codes and measures byte for byte. The trial had units for each
  1,024 rows, which adapt better, but need factors for each block and query, and would be rounded up again by every merge. *This is the one choice that has no measurement.* Count
  survivors both ways first, on real embeddings and on rows of uneven length. If the basis's units lose over 10%, put units for each block into `measures`.
- **An outlier loosens no other row's bound.** A row whose measures exceed the units is masked out of the planes and listed in `outliers`, with a `whole` code. A basis under which
  over 1% of the rows are outliers doesn't suit them, and another is fitted, as today.
- **Segments with no basis keep `whole` codes.** They are the small ones, and Gaussian data, on which the new AVX2 kernel was slower (21.4 ns against 13.4).
- **A basis is still a statistic of its sample,** mean and steps included, so it goes when one of those vectors is purged.

## Passages

A document's rows are consecutive, and never cross a block of 16,384 rows, since it has at most 4,096. `row_map` has a bit for each document that has rows, and a bit for each row
that begins a document. With counts for each block, both directions are a rank or a select. A filter is widened from documents to rows once for each block.

These errors would each make a false floor or a false score, which `prove` can't notice. Each needs a planted fault in the tests.

1. **Counting rows.** The shortlist raises its threshold once `limit + 1` candidates surely reach it. It must be given documents: the largest upper bound and the largest lower bound of each one's rows.
2. **A lesser passage as the score.** A row that was ruled out is below the threshold of that moment. So the best of the rows that were read is the document's score only if it reaches every threshold
   that ruled out one of the others. Otherwise the document is withheld, and if a speculative cutoff is taken back, it is scanned again.
3. **`after`.** One row below the boundary doesn't put its document below it. No row may be dropped for being too high, and a lower bound counts only if all the document's rows are surely below.
4. **Duplicates.** `duplicates` joins equal rows, and says nothing about their documents' other rows.

## The sample

A document is in the sample if five bits of its id's BLAKE3 hash are zero, taken from bytes that the choice of its shard doesn't use. So the sample is the same on every replica,
survives merges and splits, and is binomial however matters are laid out. That is what [predicted cutoffs](predicted-cutoffs.md) lacked. Small segments have no `sample` section, and are scanned whole.

| option | for | against |
|---|---|---|
| Move the sampled rows to the front | No bytes, and no row is scanned twice | Every matter becomes two ranges, and every filter of every search goes through the row map. |
| Pick them out of the planes | No bytes | One cache miss for each row and plane, where a stream costs a few ns. |
| **Copy them** | Rows stay in ordinal order. The sample feeds only estimates, so it can't touch a floor. | 13 bytes, and 3% more scanning for searches that want an estimate. |

## Starts

The manifest lists, for each segment, a small file of its removals: pairs of an ordinal and the write that ended that version. A checkpoint writes one for each segment that has new ones, and a merge
folds them in. A start then joins no ids, and reads no rows of history.

A start reads the directories, the tables and the pinned sections, on all cores: about 2.7 GB of a replica's 26. It may then serve, since every later read is checked. It hashes the whole files behind that,
and **reports no checkpoint until it has,** so that no peer trims a write or ends a move on the word of an unread file. Hashing everything first, on eight cores, would meet 12 s from the page cache, but three replicas
on a disk of 250 MB/s would take five minutes.

## Old segments

Format 1 opens as it is, behind the same readers, with everything pinned that it pins today. A node writes format 1 until the cluster's version is 5, since replicas copy each other's files.
After that, merges write format 2, and idle time rewrites what no merge would reach. Records and f32 rows are copied unchanged, and codes are made again from the f32 rows.
While the version is 4 a node need only write `whole` codes, so the builder of the old prefix codes can go, and only their reader stays.

## Left open

**Bytes written.** Each byte that is kept is written 3.9 times: as a part, at a checkpoint, and about twice in merges. One merge fewer gives about 2.9. The target of 2.5 needs vectors and records, which are 71% of the bytes,
to stay where a checkpoint put them, in files of their own: about 2.4. That costs a location for each row, a second kind of file to purge, and scattered reads for a matter's rows. Try larger
checkpoints for bulk loads first. A directory entry can name another file later, without a new version.

**Rejected.** Codes of four bits were 1.5 times slower, boxes and balls around blocks skipped under 7% of real rows, and residuals from centroids shortened the tail by 5%. Arrow or Parquet as the container
would give the directory for free, but not checked reads of a few bytes, or planes used in place.

## The order of work

1. The container and the one reader, with format 1's sections behind it. Truncation, flipped bits and the fuzzer cover it from the start.
2. Side by side: the codes with their proof and kernels; the rows as sections, with the files of removals; `read_many`, and parking.
3. The row map and passages, and the sample.
4. Pools and pinning by room. Then the writer is switched on at version 5.
