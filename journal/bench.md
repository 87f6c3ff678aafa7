# A benchmark that can't flatter

The load generator sends searches on a schedule and does not wait for answers, so a slow cluster can't slow the load
down. A refused or late search counts as a miss, and a sample of the answers is checked against brute force. Its writes
record their own revision, so that answers can be checked while the corpus changes.

The number is searches a second per core with p99 under 1 s and every answer right.
[docs/guides/bench.md](../docs/guides/bench.md) says how it is counted; this says why.

**Open loop.** A client that waits for each answer sends less when the cluster is slow, and never
sees the queue that real users would. Closed loops are used only to guess the first rate and to
measure CPU.

**Short steps can pass above capacity.** With a limit of 1 s, a 10 s step may end with almost a
second of backlog and still pass. Longer steps make every run slow, so the headline divides by the
time until the last answer instead.

**CPU by class.** A process's CPU can't be split among searches that share one scan. So each class
runs alone for a moment, 16 at a time. The figure is rough, and includes whatever else the nodes do.

**Checking beside writes.** Keeping the run's own writes in a history fails as soon as a second
machine writes, or the corpus is used again, or a write's outcome is unknown. Instead a small write
rewrites one of about 2,000 documents with content made from a revision number, which it stores as an
attribute. The checker lists those at the answer's snapshot and generates the rest. The price is that
it takes the cluster's word for which revisions are there. A test loads half a corpus and requires
the check to fail.

## The first run

At 500ab98: the dev profile, three nodes and the load generator on 8 cores
of a machine whose load average was 35 to 46, 200,000 documents, the default mix. Not a baseline.

| offered a second | achieved | p99 ms |
|---|---|---|
| 380 | 376 | 216 |
| 494 | 488 | 376 |
| 642 | 640 | 818 |
| 685 | 590 | 1,476 |
| 834 | 326 | over 3,000 |

That is 80 searches a second per core, and all 62 checked answers were right. Two things stood out.

- Past capacity the cluster answers late instead of refusing, so the rate achieved falls by half.
- A text search for the top 10 cost 4 ms of CPU, and 3.3 ms even inside one matter. On 100,000
  documents, about four fifths of a node's CPU for such searches was on its async threads and not in
  the scan. The fixed cost of a search matters more here than skipping blocks.

With one of three nodes killed 5 s into 20 s at 150 searches a second, none of 3,036 missed, and all
63 checked answers were right.
