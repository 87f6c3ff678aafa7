# Deep searches in convoy

Deep vector searches now queue as long requests from the start, so they share full passes, and with those their reads of `f32` rows.
They also list and read fewer documents, and a weighted sum of up to 128 words shares passes too.
Through HTTP the top 10,000 of a million takes half the CPU that it did, but a full shard's mix has gained nothing in this release.

Unless they say otherwise, figures are from one core of a Zen 5 at a load average of 45 to 80, with 96 searches in flight. The million is of the shape `embedding`, loaded by a node into files in memory, which have no huge pages.
Times on that machine wander by a third, so we steered by counts and by shares of a profile.

## The problem

Earlier entries had profiled 200,000 vectors in process, and found no large part. A million through HTTP, which is the target's case, had one: a third of its 31 ms went to finding and reading `f32` rows.
Counters then showed three things that no profile does. Only 15 of the 96 searches shared a sweep, 1.6 rows were read for each hit where the bounds need 1.3, and the top 1,000 listed four documents for each hit.

| the top 10,000 of a million, by arithmetic | ms with VNNI | with AVX2 |
|---|---|---|
| 640 dimensions of each row, at 450 and 154 billion products a second | 1.4 | 4.2 |
| Streaming 816 MB of planes for 96 searches, at 20 GB a second | 0.4 | 0.4 |
| 7,000 rows of 3 KB, which is one search's part of those that any of them needs | 1.1 | 1.1 |
| 13,000 exact scores, at the rate of the conversions to `f64` | 0.3 | 1.0 |
| The limit, without ids, lists or JSON | **3.2** | **6.7** |

## What each change gained

| change | by itself |
|---|---|
| **The first round reads a sixteenth more than k.** It takes the highest upper bounds, so a few rows with wide bounds got in, and the worst of those set the cutoff for the second round. | 13,100 rows read in place of 16,100 |
| **A typical level.** The poorest of 63 slices is far poorer than the average. The cutoff is now the lower of two levels, as `scan/src/speculation.rs` explains. | 18,000 listed in place of 21,000, and for the top 1,000 3,300 in place of 4,000. On 200,000 real embeddings, which have few slices, it gained nothing clear. Fewer than 0.05 slices a search were swept again, before and after. |
| **Long from the start.** A user's short and long requests each get half of the time. A deep search was short while it swept and long while it read, so each few newcomers led a pass of their own. | 90 searches in a sweep in place of 12, and 17.8 ms in place of 22.3 |
| **Rows are shared more often, and copied in one pass.** The old price of a late read, 240 ns, had left out finding the row: it took 510. The shared path now copies and checks four rows side by side. | 13.3 ms in place of 17.8, with sharing forced. The two were not timed apart. |
| A row's place is read in a loop of its own. A branch on the place had kept the cache misses from overlapping. | 2 to 4% of the profile in place of 8% |
| Scored survivors skip the rounds, lower bounds are counted late, the flat part shows its survivors once a window, and `push` is inlined, which had waited for a store. | Not timed apart. With all of the above, 200,000 real embeddings take 5.8 ms in place of 6.9, side by side on one core. |
| **A sum of 33 to 128 words shares passes.** | 17.5 ms in place of 26.5, for the first 70 words of a document. Most of the rest is finding its best texts. |

Those are single runs, of the first 192 to 576 searches of one series, and the two sides often had different numbers. That matters: with 576 the top 1,000 listed 2,300, which the commit's message wrongly sets beside the 4,000 of 192.

Through HTTP, one run each in turn, the top 10,000 of the million took **13.5 ms in place of 27.9**. Side by side on the 200,000, the top 100, the top 1,000, lone searches and the mix changed by 6% or less.
FAISS 1.16.1 took 2.8, 3.1 and 6.1 ms there for the top 10, 1,000 and 10,000, though not in turn with us. So at that size we are now only level with it for the top 10,000.

**The target's own case was not measured on a quiet machine, nor on real vectors.** The nearest is one run through HTTP on the synthetic million: 1.6, 4.7 and 16.6 ms for the top 10, 1,000 and 10,000. Those closed loops check no answers,
but in process the old and new digests of all scores were equal. If FAISS took five times its top 10 of 200,000, and as much more for depth as it did there, we would be at about 9, 3 and 1.0 to 1.3 times its speed, where the targets are 12, 3 and 1.5.

The change to the queue helps only where one user has many deep searches in flight. Those of different users already went oldest first.

## A full shard

`626af292` and `80a529ca`, which is from before these changes, each loaded five million documents on a quiet Zen 3, side by side. Then `one_of_many --cutoffs streamed --clients 512 --seconds 3 --searches 2000` ran on four cores,
three times in turn with three steps each. Every answer was checked.

| | 0.8.0 | `80a529ca` | target |
|---|---|---|---|
| CPU ms of the mix, the median step of each run | 2.58, 3.15, 2.91 | 2.79, 2.89, 3.58 | 2.0 |
| The best and the worst step | 2.55, 3.25 | 2.69, 3.67 | |
| Loading: seconds; CPU µs and bytes of memory for a document | 255; 208; 592 | 202; 202; 611 | a tenth more at most |

**So the mix has not gained, and may have lost a few percent.** The host took some time from the new program's second and third runs. [Seeds](seeded-cutoff.md) and [weighted cuts](weighted-cuts.md) were this release's two designs for it, and
[its profile](what-a-full-shard-has-left.md#its-profile) stands. We had no quiet machine with VNNI and room for a full shard.

## What stands in the way

| % of the scan thread, with VNNI | top 10 | top 10,000, of the whole node through HTTP |
|---|---|---|
| The dense kernel and transposing | 66 | 16 |
| The pairs that go on | 15 | 14 |
| Finding, copying and scoring `f32` rows | 3 | about 29 |
| Plans, locks and lists | about 8 | about 15 |
| Ids, order, the protocol and JSON | | about 20 |

**We did not move plans and bookkeeping out of the slices.** They are about 8% of an unfiltered top 10, so halving them would gain a search of the mix about 2%.
A sum pays about as much again for its look-ups in each slice, and a fifth for its best texts, which no pass can share.

These were counted and not built:

- **A unit for each plane with VNNI.** A query's rounding adds 0.013 to a bound at 256 dimensions and 0.025 at 512, where the rows' own part is 0.11 and 0.027. Shifting the sums between planes would leave 0.008 and 0.011.
  That is worth a twentieth of a deep search and a fiftieth of a top 10, and it would break up the loop that the top 10 spends its time in.
- **A transposed flat part,** with two digits for each integer. It would save about a tenth of the top 10,000 of 200,000 with VNNI, less with AVX2, and nothing on a million, where the flat part is hardly used.
- **Bounding the query's loss in the first cuts by the rows' length.** Two uses of Cauchy-Schwarz in place of one lose more than that gains.

## Planted bugs

No bound changed. The tests caught each of these: a later passage's checksum ignored, a copy that lacks a row's last values, signs left in the largest size with AVX2, the flat part's pairs passed on at another pack's plane,
a typical level that outlasts the first sweep, lower bounds counted twice or not at all, and a scored survivor that is not offered.
Passages that were not carried over between two groups of four passed the new test at first, so it now has sixty long documents. The tests ran on VNNI, AVX2, portable code and the twin of AMX. AMX itself and NEON were not run.
