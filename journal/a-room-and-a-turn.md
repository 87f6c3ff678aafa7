# A room and a turn

Whatever grows with a request or the data must reserve its memory in a *room*, and do its work in *turns*. No room or pacer has a default any more, and only tests can ask for one without a limit.
A sweep in CI grows each dimension eightfold on a node whose allocator counts, and compares the costs.

## The problem

Testers of 0.9.0 took nodes past their limits, or silenced them, in six ways that had nothing in common but that nobody had tried that dimension. Each earlier cure had been tested by its one example.

## Folds

| option | memory beside the new column | verdict |
|---|---|---|
| 0.9.0: replay all, make an overlay, merge | about 11 bytes a value, and more for removals | A start needed 727 MiB for 295. |
| Reserve for that | the same | A start can't be refused. |
| Lists of deltas in one pass | 1 to 3 bytes a value | Not built. A node that is three quarters full of tags would still pass its limit. |
| A fold that stays in pieces | none, even while running | Not built. Each search would pay for every piece. |
| Count in pieces, then fill in place | about 6 MiB | Chosen. The first million values are kept, so ordinary folds replay once. |

While a node runs, the old fold serves searches until the new one is done. That copy is what a checkpoint reserves, and what a patch needs room for.
With 1,600 shards on 400 nodes, a file of a million documents with 240 tags each has a fold of 1 GB, and 0.9.0 took 3 more for each that it made, several at a time.
