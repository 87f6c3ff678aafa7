# What the cures cost

We keep every cure, whatever it costs in speed. What one costs in availability, disk or formats is in its own entry.

## Version 0.3

A search takes about 3% more CPU. A write of one document takes 14 to 23% more, and
1 to 2 ms longer.

The two commits ran in turn on 32 cores, with `tideline-lab bench --clients 128 --seconds 15 --checks 4 --class-ms 0` and
`benchmarks/small_writes.py PROGRAM --rate 1000 --seconds 10 --settle 5`. The machine's host was busy during the first two pairs of
searches, so only the third pair's rates mean much.

| | `bcd56c1` | `45b70bc` |
|---|---|---|
| searches a second | 4,877; 5,366; 6,300 | 5,265; 4,875; 6,241 |
| ms of CPU for each | 3.64; 3.48; 3.30 | 3.56; 3.63; 3.43 |
| documents loaded a second | 32,186; 39,284; 42,949 | 38,957; 35,121; 44,453 |
| ms of CPU for a small write | 1.80; 1.73; 1.51 | 2.06; 1.98; 1.86 |
| its median, in ms | 16.9; 16.3; 15.0 | 18.3; 17.9; 17.0 |

An earlier comparison on a quiet host, with `b9602a8`, gave 6,451, 6,519 and 6,437 searches a second against 6,267, 6,296 and 6,013.
That commit has the first cure of every listed bug.

## Version 0.4

A write of one document takes 13% more CPU than at `bcd56c1`. The highest rate of searches varied more from run to run than between the commits, so we see neither a loss nor a gain.

The two commits ran in turn on 32 cores. Each run was `tideline-lab bench --class-ms 0`, then the same on a new cluster with `--rate` at 1.25 times the rate that it had found,
and then the small writes as above. All 64 answers that each run checked were right.

| | `bcd56c1` | `280170e` |
|---|---|---|
| searches a second per core | 306; 308; 377 | 356; 323; 376 |
| ms of CPU for each | 2.60; 2.65; 2.22 | 2.34; 2.55; 2.22 |
| offered in the overload | 12,232; 12,307; 15,062 | 14,227; 12,923; 15,022 |
| served in time then, as a share of the highest rate | 86%; 90%; 45% | 78%; 56%; 48% |
| ms of CPU for a small write | 1.65; 1.64; 1.68 | 1.86; 1.77; 1.87 |
| its median, in ms | 16.0; 15.5; 15.9 | 16.4; 15.9; 16.8 |

**A sudden overload of ten seconds is served no better than before,** although [admission now sees its queue](bugs/memory-and-time/bug-e23-overload-in-one-connection.md).

## Version 0.6

A write of one document takes 20% more CPU than at `bcd56c1`, and 1.6 ms longer. The median rate of searches is 3% lower, which is within the spread of the runs.

The two commits ran in turn on 32 cores, with `tideline-lab bench --class-ms 0` and then the small writes as above. All 64 answers that each run checked were right. The overload was not run again.

| | `bcd56c1` | `1f5e68f` |
|---|---|---|
| searches a second per core | 367; 314; 364 | 331; 357; 355 |
| ms of CPU for each | 2.30; 2.60; 2.31 | 2.51; 2.34; 2.34 |
| ms of CPU for a small write | 1.68; 1.72; 1.64 | 2.02; 2.02; 1.88 |
| its median, in ms | 16.0; 16.2; 15.7 | 17.6; 17.6; 17.0 |

Nodes with a memory limit of up to 256 MiB [pay more](bugs/memory-and-time/bug-e-deep-searches-in-a-row.md), which these runs don't show.

## Since version 0.7

A mailbox's import takes 1.6 times as long, and its repetition 2.1 times. A purge takes about half a second more.
A small write takes about 8% more CPU, though the runs overlap. Searches are no slower in these runs; at `6326346a`, those from 64 clients were 7% slower (13,546 against 14,515 a second).

The two commits ran in turn on 32 cores, with `benchmarks/safeguards.py PROGRAM` and then the small writes as above. These are the costs of all cures together: none was timed alone, and a few small ones came later.
The wait for the audit log's sync depends on the disk, and we measured only one.

| | `c8e6a4d2` | `bbcbcbe4` |
|---|---|---|
| searches a second, 1 client | 542; 619; 505 | 494; 625; 596 |
| searches a second, 64 clients | 13,674; 13,709; 13,579 | 14,129; 14,234; 14,443 |
| seconds to import 20,000 messages | 2.23; 2.44; 2.05 | 3.52; 3.90; 3.10 |
| seconds to import them again | 2.71; 2.93; 2.62 | 5.82; 6.04; 5.31 |
| seconds to purge a document | 0.53; 1.06; 1.04 | 1.56; 1.55; 1.04 |
| ms of CPU for a small write | 2.44; 2.29; 2.25 | 2.39; 2.65; 2.48 |
| its median, in ms | 20.0; 19.1; 19.0 | 19.9; 21.4; 20.2 |
