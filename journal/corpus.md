# Synthetic corpora

Each synthetic document is a pure function of the corpus's settings and the document's number. Any machine can therefore
load any slice of a corpus, and a checker can generate all of it again. The corpora imitate those properties of real
documents that decide how much a search can skip, and one is built to produce ties.

Benchmarks need more documents than can be shipped, loaded by many machines at once, and a checker
needs to see them all again. So a document is a pure function of the settings and its number.

**Its own generator.** `rand` may change its samplers in a minor release, and the platform's `exp`
differs between machines. SplitMix64 and the pinned `libm` fix every bit, and a test freezes a digest.
A document of 768 dimensions takes 13 to 16 µs (one thread, a busy machine), against a target of
250 µs for loading it.

**What it imitates**, because each one changes what pruning can do:

| | how | measured on 20,000 documents (cosines on 2,000) |
|---|---|---|
| words | Zipf over 500,000; 15% from the document's topic | 1,082 bytes of text a document |
| lengths | log-normal | mean 196, median 121, p99 1,155 tokens |
| embeddings | a common mean, one of 512 centres, noise | cosine of unrelated documents 0.22 |
| matters | Zipf over 200, the largest about 13% | |
| duplicates | a tenth share text and vector with a family | |
| `hard` | half duplicates; outsize dimensions, uneven lengths, under `dot` | cosine of unrelated documents 0.85 |

`winners-last` and `winners-in-one-matter` give the topic of every search to 2% of the documents, to
mislead a cutoff that is predicted from the start of a scan. That needs enough dimensions: the first
test of it, at 64, found other documents in the top ten, because noise there is comparable to the
topic's lead. It holds at 256.

**What it does not imitate.** The noise is the same in every direction, while real embeddings have
most of their variance in few. A code that relies on principal axes will look worse here than it is.
Words are independent of their neighbours, so phrases are rare. Topics are independent of matters.

**The adversary** is the opposite: 28 words, a few dozen ids and four favourite texts and vectors.
Ties across the k-th place are where exact engines go wrong, and smooth random data never has one. A
test requires that over a tenth of its searches have such a tie, so that it can't go soft unnoticed.

**The sample case** for the demo needs vectors that look sensible with no model to download. Its
embedding adds a random direction for each word and a heavier one for each of 16 meanings. It is a
stage prop: nothing should be measured on it.
