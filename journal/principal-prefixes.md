# Principal prefixes

Large shards rotate their vectors onto principal axes, and a sweep stops reading a row once its first dimensions and the
length of the rest prove that it can't win. Sixteen rows share a register and each query leaves them at its own plane, so nothing is
planned or sampled. It pays where the hits are rare, as on a full shard; where they are one row in a thousand it gains nothing.

[Planar codes](planar-codes.md) have since replaced this entry's codes and kernel. The basis stays, and its proof is in `crates/engine/vectors/src/basis/dual.rs`.
[docs/explanation/vectors.md](../docs/explanation/vectors.md) has the figures through HTTP.

## The problem

On a full shard nearly 90% of the CPU went to vectors, and the sweep was within a factor of two of a bare 8-bit scan. So the only
way on was to multiply less. [An earlier trial](vector-code-and-bound.md#real-embeddings) had cut vectors in two fixed halves and lost. But it
used 384 dimensions and cutoffs that one row in 10,000 reaches, and a shard among 400 sees cutoffs a hundred times rarer.

## Data first

`benchmarks/embeddings/` makes 200,000 embeddings of passages with all-mpnet-base-v2, each cut to 32 tokens. A shard needs 25 times as
many, so the corpus has a new shape, `embedding`, which any machine can generate a slice of. It copies the real spectrum. Topics and subtopics make its
best matches stand out as far as the real ones do. Each cell has the median cutoff, and then the planes of 64 dimensions that are multiplied,
of 12: for a row alone, and when 16 rows stop together.

| share of rows that reach the cutoff | real, documents as queries | real, short texts as queries | the shape |
|---|---|---|---|
| 1e-2 | 0.353; 2.86, 6.30 | 0.267; 3.50, 6.85 | 0.235; 3.85, 7.48 |
| 1e-3 | 0.456; 2.02, 3.66 | 0.376; 2.50, 4.04 | 0.357; 2.64, 4.14 |
| 1e-4 | 0.553; 1.51, 2.58 | 0.481; 1.90, 2.88 | 0.458; 1.97, 2.89 |
| 1e-5 | 0.653; 1.18, 1.83 | 0.597; 1.43, 2.11 | 0.558; 1.52, 2.19 |

The shape follows the harder kind of query, and is a little worse in every cell. Our second try at its two shares pruned better than the real set
(1.88 planes in the last cell), and was thrown out. Beyond 1e-5 there is nothing real to compare with.

## The kernel

The design's trial put 16 *queries* in a register. That needs queries sorted into packs, a sample to choose each pack's depth, and another kernel for
a lone query. We put 16 *rows* in a register instead. Rows stay whole cache lines in memory, so a filter fetches only what it wants, and a plane is transposed
as it is loaded, once for all queries. We did not build the packs. The trial's own figures, on another machine, were 3.6 times its bare scan in company
and 6.0 alone at 1e-5. Ours are about 3 and 5 times our whole codes, with the close bounds and the rotation of the queries.

Nanoseconds a pair on the real vectors, from the example `bound_rate`, on one core of a Zen 5 whose other cores were building at a load average of 20 to 50.
Times there wander by half, so only large steps mean anything.

| | 48 queries, 1e-5 | 48 queries, 1e-3 | alone, 1e-5 | alone, 1e-3 | alone, on 1% of the rows |
|---|---|---|---|---|---|
| whole codes | 3.0 | 3.7 | 39 | 40 | 134 |
| a list of the queries that go on | 1.7 | 3.4 | 10 | 28 | 206 |
| a bit for each, and a fixed place for its sums | 0.93 | 2.9 | 9.1 | 24 | 181 |
| and the last few pairs of a stripe go on alone (kept) | 0.84 | 1.7 | 7.5 | 13 | 53 |

We had expected a plane of a stripe to be cheap enough even for one pair. It takes about 50 ns, since each step waits for the one before.
Pairs that go on alone are independent, and cost a fraction of that.

These were tried in one process, in turns with the kept code, and were not worth their lines:

| | 48 queries, VNNI | AVX2 |
|---|---|---|
| two queries at a time | 3% faster | 4% slower |
| the next query's products before the last one's test | 5% faster | 3% faster |
| products for all queries, and then all tests | 4% faster | 7% faster |
| counting what is left in a loop of its own | 13% faster beside a busy sibling thread, 4% slower without | 5% faster; alone 20% slower |
| handing over at 8 or 14 pairs, in place of 4 | 2 to 15% slower | 2% slower |

AVX2 adds four words in 16 bits before it widens, much as [the whole codes do](a-faster-sweep.md#avx2-widening-less-often). A plane still costs it twice what
a twelfth of a whole code does, since the test is as dear as the products. That is why a basis must halve the planes to be used at all.
NEON passes the tests under QEMU, and its speed is unknown.

## A step for each plane

A row has a step and a tail for each plane, in 16 bits each. That is 45 bytes a row more than whole codes. In return the weak planes are coded as finely as the strong,
with no weights and no mixing within a plane. All losses are the row's own, so an outlier loosens nothing else.

## The basis

**Stored in each file, shared in memory.** Deriving the codes at each start would have left the format alone. But a restarted node would then read all its f32 vectors
before it was fast again, just when the cluster is short of a machine. With a copy in each file, copies, the scrub and the logical digests needed no change.

**One for a collection on a node, not one for each file.** A basis for each file would have had no state, and a purge would have refitted it. But a full shard has
14 files, and a search of one matter would have spent more on rotations than on its scan. The price is [a note on purges](../docs/guides/backups-and-purges.md#purges).

**In 8 bits, with a dual.** The first version (`b2b94c3`) kept the matrix in f32, and every search read 2.4 MB to rotate its query. On a quiet Zen 3 a search of 1% of a
million rows went from 0.35 ms to 0.51. Rounding an orthogonal matrix to 16 bits would have widened the bounds by a quarter, we reckoned. But the bound needs no orthogonality,
only that rows are multiplied by the inverse of what queries are. So the query's matrix is rounded to 8 bits and the rows' is computed from it.
A rotation now takes 22 to 27 µs.

**Fitted by merges alone.** Eight rounds of orthogonal iteration take a second at 768 dimensions, and grow with their cube. At first a checkpoint could fit one too,
which at 2,048 dimensions would have held writes back. Vectors of more dimensions than that get no basis.

**Copied by merges.** Rotating a row takes 8 µs with VNNI and 16 with AVX2. Done for each of the three times that a row is written, that made loading 17 to 24% dearer.

**Not for all data.** A basis has a *cost*: the energy left after each plane, added up, where 1 is that of Gaussian vectors. We first used any basis under 0.8, reasoning
that the default corpus would stop after six planes. It did, and with AVX2 that was slower than twelve without tests. On a quiet Zen 3, with the first version, CPU ms for a top 10 in company:

| corpus | cost | rows | whole | by prefixes | |
|---|---|---|---|---|---|
| `embedding` | 0.22 | 1,000,000 | 8.5 | 4.4 | |
| `hard` | 0.51 | 300,000 | 3.0 | 0.94 | its uneven lengths help |
| the default | 0.73 | 200,000 | 2.0 | 2.7 | so the limit is 0.6 |
| `embedding` | 0.22 | 60,000 | 0.72 | 0.83 | so a shard needs 98,304 vectors |

## Weighted sums

A sweep by prefixes needs a least vector score, but that depends on the text, which is scored later. Assuming the best possible text prunes nothing, and a fixed share of
the cutoff fails for models whose scores all lie close together. So a search learns the text score that one document in 128 (now 512) exceeds, assumes that, and sweeps the few
with better text again.

## Where it does not help

A pass needs about 4 planes when one row in 1,000 is a hit, and 7 when one in 100 is. Each costs more than a twelfth of a whole code. So the top 1,000 of a million gains nothing, and the
top 1,000 of 200,000 loses. By arithmetic, the [guessed cutoff](deep-searches.md) lets twice as many rows through as the final one. A tighter guess would save a sixth of the planes, but
it would be wrong whenever the hits lie in a few matters, and was not built then ([a later trial](full-shard.md#the-top-1000) gained nothing). Keeping whole codes beside the rotated ones would have taken 70% more memory.

## The full shard

At first the CPU for a request fell from 10.8 ms to 5.9 with AVX2, but the highest rate with p99 under a second rose only from 77 to 95 a core.
[The next entry](full-shard.md) finds the cause in the scheduler, and has the final figures beside every target.

## Do the tests notice?

Each of these was planted alone, and failed a test: the row's loss, the query's loss, the distortion, the skew, the rotation's rounding, the margin for `f32` or that for
underflow left out; a query's tail half a percent short; a row's tail rounded down; and AVX2's step 2% too fine. Leaving out the slack for the axis passed,
also a test written against it: the margin for `f32` covers that term in ordinary rows, and rounding the slack up does in subnormal ones. It stays, since the proof is shorter with it.
