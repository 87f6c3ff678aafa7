# Small collections beside the last release

Before release 0.7.0 we compared it with `c7f73982` on 30,000 and 200,000 documents, through HTTP, from one client to 256.
A new version of the allocator had turned huge pages off for the whole process, and with those back, searches are level on one core and up to half faster on more.
Small writes remain a fifth to a third slower, since each now syncs a third time and extends its scopes' hash chains.

## The problem

Two figures had got worse, and nobody knew why. The default mix's closed loop on one core was [a sixth slower](cheap-searches.md#the-storm-of-connections),
and the p99 of three small nodes had [more than doubled](greedy-user.md#deep-searches-again). No benchmark covered the space between a lone search and an overload, so we wrote `benchmarks/closed_loops.py`.

## What we suspected

| guess | finding |
|---|---|
| A core idles while searches are held for company. | Not with [the shorter hold](fuller-passes.md#a-quarter-in-place-of-a-sixteenth). One core is 95 to 100% busy from four clients on. On more cores it is the old program that idles. |
| A load leaves more segments. The folder had three files, where the old one had one. | Wrong. Two of them only hold full vectors. |
| Tokio's shared queue is visited too often. | Wrong. Once in 61 tasks gave 0.90 to 1.06 times the rate. |
| The kernel for codes without a basis has got slower. A lone search spent 1.5 ms in it, against 1.2. | The old process had 22 MB of `AnonHugePages`, and the new one none. |

mimalloc's feature `no_thp` used to leave the process's own advice alone. Since version 3.7 (4dddb393) it calls `prctl(PR_SET_THP_DISABLE)`, after which `madvise` succeeds and does nothing.
So every measurement of the node since that commit, those of full shards included, scanned its codes in pages of 4 KiB.
`runtime/src/pages.rs` now allows advised pages again, and a test reads the process's status. We did not measure that by itself in release builds, so the hold may account for some of the sixth.

Most of a first comparison's gap was no regression at all. A build without LTO had 0.77 to 0.89 of the old release's rate of the mix, in every part of the profile alike.

## Results

Release builds of `c7f73982` and of f9403d5d, with the log's sizes remembered, took turns in each cell. The machine was an AMD EPYC without AVX-512, and the rows ran side by side on separate cores.
Each cell is the median of three turns of about a second, old and then new, in requests a second. A sample of each node's answers was checked first.

| documents, cores | load | 1 client | 4 | 16 | 64 | 256 |
|---|---|---|---|---|---|---|
| 30,000, 1 | vector | 583, 543 | 1,497, 1,504 | 1,564, 1,627 | 1,636, 1,628 | 1,900, 1,999 |
| | keyword | 1,543, 1,603 | 3,474, 3,191 | 3,791, 3,467 | 4,188, 4,075 | 4,390, 4,199 |
| | filtered | 1,396, 1,421 | 2,337, 2,315 | 2,728, 2,532 | 2,843, 3,071 | 3,003, 3,117 |
| | mix | 759, 770 | 1,160, 1,229 | 1,499, 1,556 | 1,738, 1,739 | 2,101, 2,119 |
| 30,000, 4 | vector | 487, 483 | 1,386, 1,698 | 2,309, 3,239 | 3,242, 3,966 | 6,415, 6,338 |
| | keyword | 1,447, 1,540 | 5,010, 5,040 | 10,830, 11,710 | 13,652, 12,346 | 13,798, 13,266 |
| | filtered | 1,151, 1,140 | 3,520, 3,752 | 8,136, 7,956 | 10,113, 9,694 | 9,745, 9,586 |
| | mix | 691, 695 | 1,748, 2,112 | 3,442, 4,418 | 5,685, 6,078 | 6,507, 6,627 |
| 200,000, 2 | vector | 316, 337 | 674, 774 | 1,070, 1,441 | 1,235, 1,879 | 1,520, 2,148 |
| | keyword | 1,396, 1,446 | 3,738, 4,318 | 5,652, 5,644 | 5,444, 5,681 | 6,324, 6,986 |
| | filtered | 815, 837 | 1,578, 2,131 | 2,356, 3,340 | 4,153, 4,227 | 4,346, 4,510 |
| | mix | 412, 412 | 704, 849 | 1,004, 1,205 | 1,500, 1,772 | 1,653, 1,997 |
| 30,000, 2 | mix, with 20 writes a second | 614, 649 | 1,468, 1,571 | 2,181, 2,624 | 3,079, 2,995 | 3,132, 2,783 |
| | **writes of one document** | **419, 341** | **1,103, 773** | **1,992, 1,542** | **3,462, 2,395** | **4,252, 3,000** |

Switches that can't affect keyword searches moved them by up to 13%, so that is the noise of a cell, and no search is worse by more. Keywords on one full core are lower in all four cells, so a loss of about 5% there may be real.

Three nodes of two cores, with 66,000 documents each and 1,660 searches a second, had a p99 of 333, 203 and 135 ms, against 329, 242 and 154. Both are slowest just after a start.
One run each of `tideline bench --seconds 7` on all 32 cores gave 157 searches a second per core, against 163. Its steps are 7% apart.

| tried on 30,000 documents | rate, times that of the kept design |
|---|---|
| Holding searches once fetching takes an eighth of the cores, as `c7f73982` did | 0.78 to 1.05 |
| Never holding them | 0.85 with four clients of vector searches, and 1.11 with 64 |
| Huge pages for the whole heap | 0.98 to 1.08. We left them off, since every thread would keep megabytes that it doesn't use. |

## Small writes

A lone write takes 2.9 ms in place of 2.4, which fits the third sync of [commit notes](commit-notes.md). A profile of 64 clients had no large new part: finding each id's scope was 3%, and hashing for the scopes' chains
and making the notes about 1% each. We found nothing to remove that doesn't protect data.

One old cost went. Ten times a second, the check for compaction visited every command of the log to add up their sizes, which was 1.4 to 5% of the profiles of writes. The log now remembers each size.

## The figures of release 0.7.0

Release builds of `c7f73982` and `a9a3e30a` took turns on 32 cores of an AMD EPYC (Zen 3, no AVX-512). First came `tideline bench --class-ms 0 --seconds 7`, with nothing beside it. Each run's 64 sampled answers were right.

| run, in order | searches a second per core | p99, ms | seconds that the cores waited for their host, in all |
|---|---|---|---|
| old | 295 | 509 | 1 |
| new | 316 | 590 | at most 3 |
| old | 303 | 836 | 16 |
| new | 238 | 339 | 42 |
| old | 277 | 466 | 143 |
| new | 330 | 879 | 60 |

The medians are 295 and 316. That is one step of the search for the rate, and the new program has both the best and the worst run, so it shows no gain.
In the worst run, 8,518 a second missed 5.8% just after 9,712 had missed only 1.1%. We don't know whether the host or the program caused that. Both programs were nearly twice as fast as in the single runs above, which we put down to that machine.

Then `benchmarks/closed_loops.py OLD NEW --cores 2 --seconds 2` ran, with the rows side by side on separate cores, and [a greedy user's cluster](greedy-user.md#the-kept-rule-in-a-release-build) on eight more. All shared one disk.
Each cell is the median of three turns, old and then new. The script prints only medians.

| documents | load | 1 client | 4 | 16 | 64 | 256 |
|---|---|---|---|---|---|---|
| 200,000 | vector | 274, 298 | 644, 701 | 962, 1,213 | 1,210, 1,878 | 1,519, 1,964 |
| | keyword | 1,439, 1,360 | 3,973, 4,312 | 4,876, 5,321 | 4,983, 5,105 | 5,252, 5,534 |
| | filtered | 961, 908 | 1,395, 2,282 | 2,263, 3,167 | 3,271, 3,527 | 3,782, 4,514 |
| | mix | 486, 427 | 642, 719 | 1,017, 1,285 | 1,404, 1,476 | 1,599, 1,883 |
| 30,000 | **writes of one document** | **323, 288** | **763, 629** | **1,881, 1,382** | **3,123, 2,016** | **3,340, 2,578** |

From four clients on, searches run at 1.02 to 1.64 times their old rate. A lone client gets 0.88 to 1.09, and less than before in three rows of four. Writes get 0.65 to 0.89.

Beside those, the first part of `benchmarks/cheap_searches.py` ran three times with the new program.

| CPU of a search that matches nothing | µs |
|---|---|
| Alone | 351, 356, 364 |
| Among 64, over HTTP/1.1 | 196, 220, 251 |
| Among 64, over HTTP/2 | 175, 222, 211 |
