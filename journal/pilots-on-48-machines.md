# Pilots on 48 machines

The run has yet to be made. This is its question, and what we predict.

## The question

**On separate machines with real coordinators, do pilots and wide slices hold 1.3 times the rate of 0.9.0, and do under 0.1% of the searches miss when a machine with shards is killed, paused or slowed at 70% of that rate?**

One machine can't answer it. `one_of_many` plays the pilots, so their wait never ends with the slowest of several real machines, and 48 busy nodes need 192 cores.
A scan has pilots if it asks 16 nodes, and a keyword scan asks one zone of three. So 48 machines with shards are the fewest. Five more coordinate, and one sends the requests.

| | this run | the target |
|---|---|---|
| Nodes of 4 cores and 16 GiB | 48 | 400 |
| Documents that a node scans, of three times as many that it holds | 1.24 million, whose 18 GB are what its disk takes | 5 million |
| A node's share of the top 10,000 | 208 | 25 |
| A node's small writes a second, of 200 | 31 | 4 |
| Pilots | 6, an eighth | 20, a twentieth |

So there are two mixes. One is the default. The *scaled* one gives a node the hits that one of 400 would return: every k is 0.12 times as large, and a rank fusion becomes its two scans.
That is `--kinds text=60,vector=40,sum=10 --k 1=720,12=135,120=227,1200=18`, and 1.1 of its searches stand for one of the default mix.

The cluster is loaded once, by 0.9.0. The programs then take three turns each, and every turn begins with the same files.

## The predictions

`capacity.py --nodes 48 --documents 59.52e6 --lost-nodes 0` made them, for 0.9.0 with its earlier constants. Its new ones are a cost for each search and one for each million documents.
They go through what `one_of_many` measured on 1.25 million, where the same measurement of 0.9.0 agrees with [the 99 machines](a-million-documents-a-core.md#what-99-machines-showed). Messages and hits are taken to cost what they did.

| | CPU ms of a search on each node: 0.9.0 | new | highest rate: 0.9.0 | new | ratio |
|---|---|---|---|---|---|
| The default mix | 1.19 | 0.94 | 2,010 | 2,545 | 1.27 |
| The scaled mix | 0.87 | 0.64 | 2,750 | 3,713 | 1.35 |

The model doesn't know of the second wait, which comes out of the same second. So we expect somewhat less.
