# A faster sweep

A scan of compressed vectors reads four distant parts of memory at once, and multiplies each row by several queries
while it is in registers. With AVX2 it adds products in 16 bits and widens them less often. That halved the time of a
lone query and took about 30% off a shared scan with AVX2, while trials of centring, rotation and four-bit codes lost.

The [shared sweep](sharing-the-sweep.md) missed three targets. With AVX2 it was 1.6 times as fast as FAISS, with VNNI
2.7 times, where 3 was wanted. A lone search came 3.4 times sooner, where 4 was wanted.

Figures are nanoseconds for a (row, query) pair at 768 dimensions, which is also milliseconds a search for a million
rows. **Quiet** is an idle Zen 3 with AVX2 only. **Shared** is a Zen 5 with VNNI at a load average of 60 to 150, where
times wander by a factor of two. There old and new code took turns in one process, 21 or 41 times, and the figure is the
median of their ratios. Those harnesses, and the probes of memory and of instructions, were thrown away.

| queries on one pass | 1 | 4 | 8 or 12 | 48 |
|---|---|---|---|---|
| AVX2, quiet, before (`bound_rate`, three runs in turn) | 72 to 74 | 21.9 to 23.1 | 11.3 to 11.5 | 9.6 to 9.7 |
| the same after | 35 to 37 | 9.5 to 9.7 | 8.1 to 8.3 | 6.6 to 6.7 |
| VNNI, shared, as a share of the time before | 0.76 to 0.94 | 0.73 to 0.85 | 0.87 to 0.92 | 0.81 to 0.92 |

One query on a random 1% of the rows gained nothing with AVX2: 65 to 74 before, and 69 to 76 after.
With VNNI, 48 queries now run at 93 to 99% of the bare interleaved scan, bounds included. At 128 dimensions, where the
costs for each pair weigh more, they take 0.65 to 0.69 of the time before on either path.

**With AVX2, three times FAISS stays out of reach**: see [below](#avx2-widening-less-often). A lone pass with VNNI is
still a quarter slower than a loop that only reads the same four streams. A profile has it waiting for the rows' loads.

## Four streams

A lone pass read 11 GB/s. A probe that only reads memory showed why (GB/s, quiet, six runs):

| | no prefetch | prefetch 6 KB ahead |
|---|---|---|
| four neighbouring rows side by side, as the kernel did | 11 to 15 | 11 to 14 |
| one stream | 17 to 21 | 13 to 17 |
| four streams, 48 KB apart | 21 to 28 | 15 to 23 |
| eight streams, 1 MB apart | 19 to 28 | 16 to 27 |

So a tile now takes its rows from the four quarters of a window. On that processor our prefetching had only been in the
way of its own. But the Zen 5 needs ours, and so do scattered rows on both. What suits all is a line at a time from
*inside* the multiplying loop:

| | none | all before a tile | inside the loop |
|---|---|---|---|
| quiet, 1 query | 36 to 38 | 47 to 49 | 37 to 39 |
| quiet, 48 queries | 6.5 | 6.7 to 6.8 | 6.8 to 6.9 |
| quiet, 1 query on a random fifth of the rows | 126 to 132 | 122 to 128 | 91 to 95 |
| shared, 4 queries, as a share of the old time | 1.03 | 1.01 | 0.80 |
| shared, 48 queries, likewise | 0.87 | 0.82 | 0.80 |

Fetching twice as far ahead was 8% slower, and fetching to the second-level cache no faster. Preparing all
the rows' addresses beforehand changed nothing. Keeping the compiler from unrolling the loop over tiles gained 3 or 4%.

## Packs of queries

With a line of a row in a register, each pair ends in a sum across all lanes. Interleaving the rows avoids that, but
[hurts filters](vector-code-and-bound.md#rows-one-after-another). So the *queries* are interleaved instead, four to a
register of AVX-512 and two to one of AVX2, and 16 bytes of a row are broadcast to them as they are loaded. Adding up
the lanes fell from 3.25 instructions a pair to 0.56. Sixteen rows stay in the first-level cache while all queries pass.

We expected a lone query not to mind doing the work of four, as it waits for memory. It did, by about 10%. With
AVX-512, one or two queries are not packed.

## AVX2: widening less often

Each 32 products took three instructions, two of them multiplications: bytes to 16 bits, 16 bits to 32, and an addition.
Now eight steps are added in 16 bits before they are widened. That is exact if a lane's positive codes add up to at most
128, and its negative ones too, whatever the row holds. The query is ours to code, so it is coded that way. Widening
multiplies by a constant that had always been 1; it now gives each lane a step of its own.

| steps between widenings | 1 | 4 | 8 | 12 |
|---|---|---|---|---|
| the bare kernel, quiet, best shape and run | 10.4 | 6.0 | 5.5 | 5.5 |

On paper eight steps take 13.5 cycles a pair, with four pipes. But a probe of nothing except the 24 multiplications and
24 additions, in some fifty orders, never took under 13.9 cycles in registers, or 14.7 with their loads. That is 4.6 ns.
Three times FAISS is 6.1 ns for everything, the request included.

## Two looks

The price of that code is a coarser query. At the true cutoff 4.2 k rows pass for a deep search of synthetic data, against
2.2 k with VNNI. Rescoring had a second code for the query to thin those out, but it came late, and fetched each row's
codes from memory again.

Now the sweep's bound is only a sieve. It is computed in `f32`, after a test of the whole window that takes half as
much. A row that passes is at once multiplied again, while it is in cache, with a query of 12 bits. Shortlists hold only
those close bounds, whose width is the row's own loss and the same on every processor. CPU a search at k = 10,000,
`scan_cost`, shared, first reads of each page included, two runs: 25 and 28 ms became 22 and 23 with VNNI, and 51 and 58
became 47 and 47 with AVX2, whose rescoring was then slow for another reason.

It costs where there is no cutoff yet, since every row then gets the second look. In the default mix on shards of three or
four blocks, with AVX2, a profile had 15% in these looks and their shortlisting, beside 17% in the sweep's kernel.

## Sparse requests

A query that wants under an eighth of a window doesn't share it, and went through its rows at the end of the block. Now
it does so every 4,096 rows, while what others fetched is still in cache. Shared, as a share of the time before: 0.79 to
0.89 for filters that pass 5 or 10%, and 0.97 to 1.04 for 1%. Every 2,048 rows cost the 1% filters a tenth more.

## Centring, rotation and four bits: lost

These had only been modelled. Commit b3df6ff builds them, as the example `other_codes`. "Real" is 65,536 paragraphs
of the GCIDE dictionary, cut to 24 tokens and embedded by all-MiniLM-L6-v2 (384 dimensions). "Hardened" adds a mean, three
outsize dimensions and uneven lengths. "Synthetic" is 256 Gaussian clusters in 768 dimensions. Rows that pass the sieve at
the true cutoff, in multiples of k, for k = 10 with VNNI:

| | as built | centred too | rotated too | both |
|---|---|---|---|---|
| real | 1.38 | 1.39 | 1.37 | 1.40 |
| hardened | 1.26 | 1.38 | 1.06 | 1.10 |
| synthetic | 3.02 | 3.39 | 3.02 | 3.38 |

Centring before the axis is taken only hurts, since the query then keeps its mean. The rotation, three rounds of signs
and Hadamard transforms, spares two reads a search on the one corpus made for it. It took 4 to 12 µs a row, which is
about as much as all the rest of coding, and would need new files and a proof of its own.

The first level of four bits is centred and rotated, with a measured loss; what passes goes to the 8-bit sweep. One
shared run with VNNI, both given the true cutoff, 8 bits and then 4:

| | k | pass | alone | 48 together |
|---|---|---|---|---|
| real | 10 | 0.22% | 22.2, 14.4 | 2.3, 4.2 |
| real | 100 | 1.8% | 22.7, 16.3 | 2.3, 4.6 |
| real | 1,000 | 12% | 21.3, 22.8 | 2.6, 6.9 |
| synthetic | 10 | 0.39% | 40.4, 24.2 | 3.5, 5.8 |
| synthetic | 1,000 | 85% | 39.1, 63.4 | 3.9, 9.3 |

It wins for a shallow search that shares nothing, by 1.4 to 1.9 times. In company it saves no multiplication, and lost
with AVX2 too, though the trial's unpacking could be tuned. It takes half as much memory again, which the target for
size rules out, and a busy node would never use it. It was removed.

## Do the tests notice?

The kernels are checked on the rows that follow a query's signs, which fill its lanes to the brim, at every length of
code, and on lanes whose codes are all rounded up. Each of these was planted in the AVX2 code, and failed: weights rounded
to the nearest, and a lane's size taken without its signs. A step 3% too small passed at first, since equal values never
round up far enough; the test now uses the worst lane, and catches a step 2% too small.

Of 95 mutants of the bounds, the tests caught 91. Two only cost speed, and two change the smallest terms of a margin that
has more to spare. The kernel and bound tests also pass for NEON, under QEMU; its speed is still unknown.

Not built: a kernel for the 256-bit VNNI of processors without AVX-512. They get the AVX2 one.
