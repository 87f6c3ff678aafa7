# A linear `verify`

`verify` joins an archive's changes by id once, from the heads alone, and then reads each document once for all receipts, on all cores. It is a crate of its own, which depends on
`reference`, `model` and the JSON of receipts. The load generator's checker uses the same shared pass.

## The problem

It read the archive newest first, on one core, with a set of the ids seen so far. That was two passes for each 100 million ids, and again for each receipt: a week or more for 2 billion documents.

## What was built

| step | how | what else I considered |
|---|---|---|
| Which versions a snapshot shows | Each change becomes 32 bytes in one of 4,096 buckets by its id's hash. A sorted bucket shows what became of each upsert, and that is filed under the upsert's run. Both overflow into a temporary file. | A table for each partition needs no file, but fails after a restore from 7 shards onto 16, and for old archives, which have one partition. |
| Statistics | Score with the receipt's, count the true ones alongside, and compare at the end. | A receipt of a key with a filter withholds some. Scoring those as 0 would have let a false answer pass, so they still get a pass of their own. |
| Many texts | One table from a word to the searches that want it. Tokens are kept only if a `match` needs them, and only if the text has a word that it demands. | |
| Many vectors | A sum in f32 with a proven margin first, and the exact score only if that could reach a full page. | Scoring eight receipts abreast keeps every score exact, but needs SIMD in the crate that must stay plain. |

These shortcuts are in one file of `reference`, whose plain `search` is their twin in the tests.

## Figures

`benchmarks/disclosure.py verify`, on 4 cores of a busy AMD EPYC (Zen 5), with 200 words and 768 dimensions. Each is the range of three runs, in seconds of CPU.
The old program is the release build of `c7f73982`, and the new one is optimised without LTO. The steps were not measured one by one, and the gain includes the new archive format.

| receipts | 20,000 documents | 200,000 |
|---|---|---|
| One text search, old | 1.55–1.69 | |
| One text search | 0.45–0.50 | 3.59–3.73, in 1.1–1.2 s |
| 100 text searches | 0.53–0.63 | 4.28–4.59 |
| 100 vector searches | 0.73–0.78 | 6.83–7.69 |
| 100 of text, vectors, both and phrases | 1.14–1.29 | 8.45–8.68 |

That is 55,000 documents a second and core at the larger size, and 42,000 at the smaller. A hundred receipts cost 1.2 to 2.5 times as much as one.
