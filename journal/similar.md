# The filters `similar` and `_written`

The index evaluates `similar` from proven bounds and f32 scores alone, so that it works wherever a filter does. A scan first tries it as an ordinary vector search with a fixed cutoff,
and uses those hits if the floor shows that they are all. `_written` becomes a filter of its own when it is validated, and most segments pass or fail it as a whole.

## Two paths

A filter sweeps alone and on one thread for each segment, while a vector search shares each pass with up to 127 others. A count of a few documents was to cost at most 1.5 times a top 10.

| option | verdict |
|---|---|
| Only the filter | It can't share passes. Facets, `related` and term reports need it in any case. |
| A new kind of job in the shared scan, which collects a set | The fastest for wide filters too, but a second consumer for the sweep, the parking and the reads. Not built. |
| **A vector search with a limit of 512, whose hits' ids replace the clause** | No change to a job. The floor already says whether anything was withheld. It gives up as soon as 513 estimates reach the bound, and the filter takes over. |

With the setup of [the passages](passages.md#figures), on the same busy machine, in two runs:

| | ms alone | ms of CPU when saturated | ratio of CPU |
|---|---|---|---|
| Top 10 | 4.5, 4.1 | 0.82, 0.83 | |
| A count that 20 documents pass | 4.3, 4.4 | 1.26, 1.19 (worst 1.45) | 1.53, 1.44 |
| A count that 20,000 pass | 26, 21 | 21.6, 16.6 (worst 22.8) | |

So the narrow count is just about at its target. Between the runs the filter stopped computing each survivor's close bounds twice. A wide filter is still dear: a tenth of the
collection passes, and bounds leave many more in doubt.

## Planted errors

The engine's tests failed for each of these: a document fails by the middle of its bounds; it passes by that; the f64 sum is compared before it is rounded to f32; the shortcut ignores the floor.
They notice because the adversary's bound is some document's very score, or the f32 beside it.

## Details that matter

- Under `cosine`, validation scales the vector, and a second scaling can move a bit. Filters may be validated twice, so `Similar` remembers that it has been.
- A patch with a `sentence` is recognised on a retry by the request as it was sent, since the model may give another vector.
- The name `_written` is refused by the node and not by the rules of the cluster state. An old log may add such an attribute, and must replay as it ran.
- The simulation found that a node which had just started refused passages with "first upgrade or remove n5", in a cluster that was at version 5 from its birth (2 of 150 seeds).
  It compared the version in its own stale state, and then only the nodes' support, which a node that has never started lacks. Conditional writes had the same fault.
