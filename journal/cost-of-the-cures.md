# What the cures of version 0.3 cost

We keep every cure, whatever it costs in speed. A first comparison shows about 3% more CPU for a search. The default benchmark and
small writes have yet to be timed on the final code.

`bcd56c1` and `b9602a8` ran in turn on 32 cores that did nothing else, with
`tideline-lab bench --clients 128 --seconds 15 --checks 4 --class-ms 0`. The second commit has the first cure of every listed bug, but
not the later ones, such as the second sync of each commit.

| | `bcd56c1` | `b9602a8` |
|---|---|---|
| searches a second | 6,451; 6,519; 6,437 | 6,267; 6,296; 6,013 |
| ms of CPU for each | 3.41; 3.36; 3.41 | 3.51; 3.48; 3.68 |
| documents loaded a second | 35,265; 43,788; 44,534 | 44,078; 45,166; 44,211 |

The run of small writes gave no figure for `b9602a8`, because its script sent a `Host` that a node without keys now refuses. What a
cure costs in availability, disk or formats is in its own entry.
