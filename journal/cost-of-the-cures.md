# What the cures of version 0.3 cost

We keep every cure, whatever it costs in speed. A search takes about 3% more CPU. A write of one document takes 14 to 23% more, and
1 to 2 ms longer. The default benchmark, which finds the highest rate, has yet to be timed again.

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

What a cure costs in availability, disk or formats is in its own entry.
