# What quotas and cutoffs save

We keep both quotas and the streamed cutoff, because they save in different searches. Quotas cut the hits that 400 shards
send for a top 10,000 from four million to under 20,000, and the cutoff saves a quarter of the CPU of a top 10. This entry
holds the measurements, with their targets and commits; [the explanation](../docs/explanation/cutoffs.md) says how both work.

## In short

| | measured | target |
|---|---|---|
| Hits that reach the coordinator, top 10,000 of 400 shards | 19,600 of 4,000,000 | at most 20,000 |
| The same with a 20 ms round trip, or every cutoff lost | 19,605 | at most 40,000 |
| Bytes to the coordinator, against none held back | 1/184 | at most 1/50 |
| Searches that need a repair | 0.7% | under 1% |
| `tideline bench`, searches a second per core | 188 (175 to 196): 4.0 times the baseline's 47.6 (46.0 to 48.0) | 3 times |

The last row is the default mix at `539501c` and at `8c3319c`, three runs each in turn on 32 quiet cores with
AVX2 only, by `tideline bench --seconds 5 --class-ms 0 --checks 8`. It counts every gain since then, of which
[shared sweeps](sharing-the-sweep.md) and [a lower fixed cost](fixed-cost.md) are two. Later work
took it to [350](baseline.md).

## What it saves in CPU

A scan [by prefixes](principal-prefixes.md) stops reading a row sooner when its cutoff is higher, so an early cutoff saves multiplications as well as bytes.

    cargo run --release -p tideline-node --example cutoffs -- 24 6480000 768 embedding 96 48

That is 24 nodes in one process with 270,000 documents each, and 96 vector searches, 48 at once, with the channels in turn. It ran once, on a quiet Zen 3 with AVX2.
Each cell is the CPU of all nodes for one search, in ms.

| | k = 10 | 1,000 | 10,000 |
|---|---|---|---|
| round trip 0 ms | 28.7 | 57.7 | 100 |
| 1 ms | 30.1 | 55.5 | 100 |
| 20 ms | 32.3 | 57.2 | 102 |
| every cutoff lost | 38.4 | 56.3 | 102 |
| no quota or cutoff | 36.5 | 135 | 558 |

For the top 10 the cutoff saves a quarter, and a sixth if it is 20 ms late; these searches took about 200 ms. In the deep searches no node reports, since its quota is already
as tight as a cutoff would be. There the quota saves the CPU.

## 400 shards

    cargo run --release -p tideline-node --example cutoffs -- 400 4200000 16 plain 300

That is 400 real nodes in one process, each with one shard of about 10,500 documents; it needs about
25 GB of memory. All of them report, short as their scans are. The rows for 0 ms are means of 300
searches. The others are means of the first 10, whose answers were the same on every channel. The code was `0203abe`.
[All rows](../benchmarks/results/cutoffs.csv).

| vector, top 10,000 | hits | target | bytes | repaired |
|---|---|---|---|---|
| no quota or cutoff | 4,000,000 | | 80,247,989 | 0 of 10 |
| round trip 0 ms | 19,600 | 20,000 | 435,086, or 1/184 (target 1/50) | 2 of 300 (target 1%; 0.56% in theory) |
| 1 ms | 19,605 | | 434,374 | 1 of 10, which is one of those two |
| 20 ms | 19,605 | 40,000 | 435,650 | the same one |
| every cutoff lost | 19,605 | 40,000 | 435,035 | the same one |

| | k = 10 | 1,000 | 10,000 |
|---|---|---|---|
| Hits for a vector search: 0 ms | 94 | 3,913 | 19,600 |
| 20 ms | 147 | 4,452 | 19,605 |
| every cutoff lost | 1,200 | 4,800 | 19,605 |
| no quota or cutoff | 4,000 | 400,000 | 4,000,000 |
| Hits for a keyword search: 0 ms | 1,178 | 4,405 | 14,305 |
| no quota or cutoff | 3,992 | 149,559 | 280,326 |
| The coordinator's task, CPU ms: vector | 5.2 | 6.3 | 5.2 |
| keywords | 5.8 | 5.6 | 6.6 |

The machine was busy, and slow scans give cutoffs more time to arrive: an earlier run, three times as quick, had 573 hits
for the top 10 with 20 ms. The top 10,000 does not depend on that, and had the same hits then. The CPU figures leave
out decoding frames and the wire, which costs a real coordinator more. Keyword searches save less because most match far fewer documents.

## What else was tried

The same command at `0413a15` runs six policies. On 400 shards, for 10 vector searches
([all rows](../benchmarks/results/cutoff-policies.csv); `benchmarks/cutoffs.py` draws them):

![Hits that reach the coordinator under six policies](../docs/plots/cutoffs.svg)

Predicting from the part of a scan that is done looks best there, until a guess fails: the long bar is one
search that had to ask every shard again. It is worse on longer scans of lopsided corpora. Here are 16
nodes with 1.6 million documents of 256 dimensions, 20 vector searches for the top 10,000, and no delay.
Each cell has the CPU of all nodes in ms, and the share of searches that were repaired, if any.

| | plain | half are duplicates | winners last | winners in one matter |
|---|---|---|---|---|
| no sharing | 413 | 370 | 381 | 398 |
| k-th best so far | 289 | 296 | 283 | 298 |
| **quota** (what runs at this depth) | **114** | **130** | **102** | **109** |
| quota and k-th best | 135 | 133 | 120 | 112 |
| quota, predicted alone | 140 | 133 | 139, 100% | 145, 100% |
| quota, predicted and shared | 169, 15% | 155, 10% | 150, 10% | 132, 5% |

And on the plain corpus, by round trip:

| hits | k = 10: 0 ms | 1 ms | 20 ms | k = 10,000: 0 ms | 1 ms | 20 ms |
|---|---|---|---|---|---|---|
| no sharing | 160 | | | 160,000 | | |
| k-th best so far | 42 | 69 | 160 | 51,050 | 51,903 | 102,859 |
| quota | 96 | | | 11,664 | | |
| quota and k-th best | 40 | 56 | 96 | 11,664 | 11,664 | 11,664 |
| quota, predicted alone | 96 | | | 11,659 | | |
| quota, predicted and shared | 38 | 48 | 96 | 26,452 | 26,384 | 11,664 |

Five such clusters shared 32 cores, and each ran once, so differences in CPU of under about 15% are noise.
[Predicted cutoffs](predicted-cutoffs.md) has the reasons.
