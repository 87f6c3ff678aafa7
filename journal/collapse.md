# Collapse and batches

No shard knows of groups: the coordinator reads proven pages of the ordinary ranking, looks up their documents' values, and asks again without the groups that it has seen.
So floors and `prove` are unchanged, and a page may lie at any depth. A batch likewise adds no message, but reads the log once and runs its searches side by side.

## Collapse

| option | for | against |
|---|---|---|
| Shards send each group's best | One round | Shortlists, quotas, cutoffs and the proof must all count groups, and an error gives a false floor. Columns are inverted, so a scan has no cheap way from a document to its value. A shard can't decide `after`, so each page starts from the top. |
| **Pages of the ordinary ranking** | Every ranking, sort, salvage and later speed-up works as it is. The logic is one pure type, which is checked on every small corpus. | A round for the values, and another scan if a few groups fill the first page. |

Only the second was built. The first page has 2k + 4 documents, and later ones grow up to four times. Only groups that were seen twice are filtered out, since each name costs every segment a look-up.

| corpus of 100,000, top 10 | pages |
|---|---|
| Pairs | 1 |
| One thread has the best 50,000 | 2 |
| Every document has a thousand copies | at most 6 |

For `after`, the obvious way is to collapse from the top, which makes an export quadratic and needs a limit on depth. Instead the page's own groups are ranked from the top, under a filter that few documents pass.

With the setup of [the passages](passages.md#figures), on the same busy machine, in ms of CPU on a saturated node, in two runs. Similar vectors tend to share a group.

| | plain | collapsed | ratio |
|---|---|---|---|
| Top 10 by vector | 0.82, 0.83 | 1.14, 1.21 | 1.38, 1.46 |
| Top 10 by three words | 0.41, 0.42 | 0.68, 0.73 | 1.66, 1.74 |

The target was 1.5, which cheap keyword searches miss: they pay for a top 24 and a second round. Alone, the four ratios of waiting were 1.37 to 1.58. Between the runs the look-up stopped decompressing texts.
That gained nothing measurable on these texts of 20 words, and was not timed on long ones. Sending the values with the hits would save the round.

The worst case is a deep page of large groups that lie together in the ranking, as when a listing is sorted and collapsed by one attribute. It reads every document of those groups, and keeps each page's memory reserved until it ends.

## Batches

A batch shares its admission, the read of the log, the check of an old snapshot for a confined key, and the round for the hash chain. Up to 256 searches then run at once with the same choice of replicas,
so they share passes and packets. Each still has its own scan and fetch, and so its own proof and repairs. One frame for many searches would save messages on a large cluster, and was not built.

| 500 vector searches from one client | ms of waiting for each | ms of CPU for each |
|---|---|---|
| In a loop | 4.5, 4.1 | |
| In a batch | 0.39, 0.44 | 0.72, 0.73 |
| For comparison, a node saturated by 256 connections | | 0.82, 0.83 |

Admitting each search by itself would fail a whole batch at the first refusal. So it takes one place, and narrows to one search at a time while the cluster is overloaded, or a quarter of the node's places are taken.
