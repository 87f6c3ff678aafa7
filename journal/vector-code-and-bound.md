# The vector code and its bound

Each vector is compressed to eight bits a dimension, after its part along a common axis is set aside. The code gives a
provable upper bound on the true score, and only vectors whose bound reaches the cutoff are read in full. For a top 10
that is between one and four times k.

An exact search must consider every vector, but 3 KB of `f32` a document fits neither in memory nor
in the time allowed. So a small code is scanned, and a vector is read from disk only if a *provable*
upper bound on its score reaches the cutoff. The proof is in `crates/engine/vectors/src/whole/bound.rs`.

All times here come from one thread of a 32-core EPYC (AVX-512 VNNI) while other builds and tests
ran on it, at a load average of 6 to 60. They wander by a factor of up to two. Counts do not.
Rerun them with the examples `bound_rate` (vectors) and `scan_cost` (scan).

## What was chosen

- 8 bits a dimension, with a step for each row: 788 bytes a row at 768 dimensions, coded in 2 to 3 µs. Marking
  repeated rows later added 2 bytes and a hash, for 6.5 µs in one busy run.
- Each block of 16,384 rows has an **axis**, the mean direction of its first 256. A row's part along
  the axis is kept as an `f32`, and only the rest is coded. The query is split the same way.
- Rows lie one after another, not interleaved.
- The bound is Cauchy-Schwarz on what the row's code and the query's code lost, computed in `f64`.

Fewer bits were not built. The design's NumPy study had 52 k survivors at 6 bits and 9,353 k at 4, on
Gaussian data.

## An axis, not a centre

Embeddings share a large common part. It says nothing about the ranking, yet it uses up the code's
range and lengthens the query, and the radius is the product of the two. Subtracting the mean is the
usual cure, but a row of twice the usual length holds twice the mean, and keeps half of it. A
projection takes out whatever multiple a row holds, and cannot lengthen anything. So a badly chosen
axis costs nothing, which is what lets a builder choose it from a few rows and then stream.
Plain centring was rejected on this argument, and measured only later (below).

Vectors whose upper bound reaches the true k-th score, in multiples of k (500,000 × 768, median of 20
queries). "No axis" is the same code with the axis set to zero.

| corpus | k | no axis | axis |
|---|---|---|---|
| plain: unit length, clustered | 10 | 5.6 | 3.9 |
| | 10,000 | 2.6 | 2.1 |
| hard: large mean, outsize dimensions, uneven lengths | 10 | 6.5 | 1.2 |
| | 10,000 | 1.9 | 1.0 |

The price is 4 bytes a row and coding the query again for each block. A rotation could still help with
outsize dimensions; at 1.2 k there was nothing left for it to win.

## Real embeddings

100,000 paragraphs of the GCIDE dictionary, cut to 24 tokens and embedded by all-MiniLM-L6-v2 (384 dimensions).
"Hardened" adds a mean, three outsize dimensions and uneven lengths. Survivors at the true cutoff in multiples of k,
for k = 10, from a NumPy model of the bound:

| | as given | centred | centred, rotated | axis | axis, rotated |
|---|---|---|---|---|---|
| real | 1.52 | 1.49 | 1.47 | 1.44 | 1.44 |
| hardened | 1.22 | 1.19 | 1.11 | 1.07 | 1.03 |

The axis beats centring, and a rotation would save 4% of the reads at most. It was not built.

**A smaller first level lost.** The leading half of the principal axes holds 90% of the energy. Commit d776da2 built
a first level from it, with the length of the rest as the bound, and the other half as a second level. Milliseconds a
search for a million rows (the same rows ten times), one busy run, both schemes given the true cutoff:

| k in 100,000 | pass the first level | alone: whole, halves | 48 together: whole, halves |
|---|---|---|---|
| 10 | 0.18% | 19.1, 12.6 | 1.62, 1.55 |
| 100 | 1.7% | 18.3, 12.9 | 1.68, 2.19 |
| 1,000 | 11% | 18.0, 17.7 | 2.21, 3.33 |

It wins only for a search that shares nothing, and so only on a node with time to spare. In a shared sweep the costs
for each pair don't halve, and the second level is not shared. The trial also left out turning every row and query,
and a proof that covers that rounding. In the design's study of Gaussian data, which has no leading axes, every row passed.
A corpus of far more distinct rows would let a smaller share through, so this may be worth another look there.

Four bits were only modelled: 29 k survive for k = 10, and 2% of all rows for k = 100. They would halve the bytes
but not the multiplications, so they too could help only a lone search.
[A later trial](a-faster-sweep.md#centring-rotation-and-four-bits-lost) built them, and a rotation.

## Rows one after another

The fastest known scan interleaves 64 rows, four dimensions at a time, so that no sum crosses SIMD
lanes. But then a cache line belongs to 16 rows, and a filter that passes a scattered 1% touches 15% of
the lines. Dead versions cannot be stepped over either, and a write of one document is padded to 64.
With whole rows, one kernel takes any list of rows and any number of queries. It pays with 13
instructions to add up the lanes of every 48 multiplications.

Millions of (row, query) pairs a second over 2^20 rows, alternating with a probe of the interleaved
layout. The probe only counts sums over a constant; our figure includes coding the queries and all bounds.

| queries on one pass | interleaved probe | whole rows | whole rows, no prefetch |
|---|---|---|---|
| 1 | 25 to 41 | 18 to 21 | 17 to 22 |
| 6 | 92 to 196 | 97 to 112 | 75 to 92 |
| 48 | 242 to 394 | 259 to 280 | 202 to 216 |
| 1, on a random 1% of the rows | | 7 to 12 | 6 to 13 |

So a shared pass runs at about 70% of the probe's usual 386, which is the target with nothing to spare,
and a lone pass at only half. We had expected the two layouts to tie when memory is the limit. The likely
cause is that four rows read side by side confuse the processor's own prefetcher. Two quick trials point
that way: prefetching in address order gave 269 to 314 at 48 queries, and taking a tile's four rows from
four distant places 197 to 330, in a round where the code as it stands gave 220 to 292. They need a quiet
machine. Prefetching 16 rows ahead in place of 8, or into the first-level cache, made no visible difference.

In one earlier run AVX2 reached 74 at 48 queries, and portable code 8. AVX2's byte multiply saturates
(2 × 255 × 127 does not fit 16 bits), so bytes were widened first. [Sharing the sweep](sharing-the-sweep.md) has
what became of this and of the prefetching.

## The bound covers the rounded score

The bound encloses the `f64` that the score is rounded from, and is then rounded the same way. Rounding is
monotone, so no slack is needed for it. This matters for ties: when a query is zero, or so small that every
score underflows, the bound *equals* the score, ids decide, and a loser's vector is never read. A bound widened
by one `f32` step would send every such document to disk.

Computing in `f64` removes overflow and underflow from the argument. The first plan derived the error of the
axis from `f32` precision, as a share of the row's length. That is false for subnormal rows, whose part along
the axis can round to 0. It was caught on paper; the builder now measures that error and stores it.

The lower bound serves `after`: a document that surely ranks before the page is not read.

## Do the tests notice?

Each of these was planted alone, and each failed a test.

| planted | first caught by |
|---|---|
| the row's loss left out of the radius; the query's loss left out | a query along the loss, seed 0 |
| no slack for the axis | awkward vectors, seed 3 |
| lengths rounded to nearest, not up | awkward vectors, seed 2 |
| no slack for `f64` rounding | awkward vectors, but only at seed 1,699 of 3,000 |
| two lanes of the exact dot swapped | the kernel against the score's definition |
| 127 for 128 in NEON's correction | the kernel against plain code, under emulation |

NEON has run **only under QEMU** (`scripts/test-arm`, with Debian's Rust 1.96 and `-Zbuild-std`). There the
kernel and bound tests pass and the builder writes the same bytes. Its speed is unknown, and the engine's tests
were not run there. An Arm processor without the dot product extension gets the portable code.
