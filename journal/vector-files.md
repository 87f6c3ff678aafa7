# Vector files, and the cost of loading

A checkpoint with many f32 vectors writes them to a file of their own, and merges pass that file on instead of copying it. A bulk load's files are merged once, straight into the largest size.
A load now writes 2.3 bytes for each one that it keeps, and takes three quarters of the CPU that it did, where two thirds was the goal.

## The problem

Each byte was written as a part, at a checkpoint, and in about two merges. The f32 vectors are 59% of the bytes, and no reader cares about their order.

## Results

5 million documents of the shape `embedding`, one replica, release builds, eight cores of an idle AMD EPYC, `benchmarks/footprint.py`, **once each**.

| | `c7f73982` | `073ab147` | target |
|---|---|---|---|
| Written for each byte kept | 3.34 | **2.32** | 2.5 |
| CPU for a document | 209 µs | **154 µs** | 139 µs |
| Until the last merge has ended | 188 s | 155 s | |

An earlier profile of the old program, on a busy Xeon, had 3.9 and 271 µs. The floor for bytes is 1.8, which is what a load with no merge measures.

## The options for bytes

These are arithmetic: 0.85 for the part, 1 for the checkpoint, and 1 for a merge, or 0.41 without the vectors.

| option | written | against it |
|---|---|---|
| Two merges, as before | 3.85 | |
| One merge | 2.85 | During a load, 19 segments on average instead of at most 14 (the policy's simulation) |
| Vector files, two merges | 2.67 | Three bytes of heap a document, and about 300 files a replica |
| **Both** | 2.26 | |
| Records in those files too | 2.14 | A second indirection on every fetch |
| Checkpoints of 1 GB, no merge | 1.85 | 3 GB of unsaved writes for each replica |

A merge adopts a file only if it keeps *every* row of it, and otherwise copies the rows that it keeps. So no file has a vector that its segment lacks, and purges needed no change. They even got cheaper: one
rewrites the 50 MB that held the vector, and not 1.2 GB. The price is that scattered replacements spoil adoption, and such a merge copies as much as it used to.

A vector file is listed in the manifest like a segment, so copies, the scrub and commits don't know the difference. Two checkpoints with equal vectors give one file by its hash, so the listing names it once.

## The CPU

500,000 documents on a busy machine, without link-time optimisation: 225 µs before these changes and 154 after. The changes were measured together, and the new planar codes came in between, so the shares are from `perf`.

| what the profile showed | before | change | after |
|---|---|---|---|
| BLAKE3 | 11.2%, or 25 µs | Each vector was hashed to find duplicates, whenever its codes were built or merged. 3 KB are too few chunks for BLAKE3's SIMD. POLYVAL with a secret key has a proven bound on collisions. Fewer bytes of files are hashed, too. | 13 µs, and 2 for POLYVAL |
| The path for huge texts (`runs`) | about 8% | An ordinary write of 2,000 documents has over 65,536 terms, and so took it. Batches are larger now, unless the words are mostly distinct. | none |
| Hashing and comparing terms | about 8%, or 18 µs | Terms of up to 16 bytes are their own keys. | 14 µs |
| The threads for bulk work | 32%, or 73 µs | One merge, without the vectors. | 17 µs |

I had expected the inline keys to halve their part. They didn't, probably because a table of 100,000 terms misses the cache either way.

What is left: zeroing pages 7%, BLAKE3 8%, copying 6%, the table of terms 9%, rotating 4%. A document's digest is still computed three times: for the idempotency key, for the part, and for its row. Its text is tokenised
twice, the first time only to estimate memory. By those shares, ending both repeats would give about 13 of the missing 15 µs.
