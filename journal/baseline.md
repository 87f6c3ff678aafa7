# The baseline

The first whole version is commit `8c3319c`, tagged `baseline`. Each search scans each shard by itself, and the
coordinator streams its k-th best so far. It has no quotas, no shared sweeps and no receipts.

`tideline bench --class-ms 0 --checks 8`: the default mix on three local nodes and 200,000 documents. The two commits
ran in turn on a machine that did nothing else: 32 AMD EPYC cores with AVX2 only, shared with the load generator.

| run | commit | searches a second | per core | p99 ms | missed | CPU ms a search |
|---|---|---|---|---|---|---|
| 1 | `baseline` | 1,232 | 38.5 | 655 | 0 of 12,390 | 17.9 |
| | `78be51a` | 5,734 | 179.2 | 891 | 553 of 58,569 | 4.5 |
| 2 | `baseline` | 1,485 | 46.4 | 921 | 37 of 15,082 | 18.2 |
| | `78be51a` | 6,143 | 192.0 | 780 | 552 of 62,563 | 4.6 |
| 3 | `baseline` | 1,670 | 52.2 | 669 | 0 of 16,773 | 16.5 |
| | `78be51a` | 6,263 | 195.7 | 628 | 279 of 63,606 | 4.6 |

The medians are 46.4 and 192.0, a ratio of 4.1. The worst new run against the best old one is 3.4. Each run checked 40
answers against the reference, and all were right.

- The first pair is the slowest because the host kept the machine's cores waiting, for 333 and 184 core-seconds.
- The new commit uses more of the 1% of misses that a rate is allowed. A miss is a refusal or a late answer, and only
  the new commit refuses early.
- An earlier comparison at `539501c`, with steps half as long, gave 47.6 and 188.
