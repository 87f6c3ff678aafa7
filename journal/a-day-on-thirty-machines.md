# A day of review on thirty machines

## The questions

1. **What does a day of review cost when one collection is spread over separate machines?** Every search of a small matter then visits 120 shards, and a page takes several rounds.
   On one machine the messages are nearly free, so it can't show this.
2. **What does a collection for each matter save?** The same documents then lie in 2,000 collections, of which the largest must split while they are loaded.
3. **Did larger merges raise the rate at [a million documents a core](a-million-documents-a-core.md)?** This is the one further run that may confirm that cure.

The cluster is the same as before, since ticks begin at 33 nodes: 30 machines of one core, and three coordinators. The day has 12 million documents with vectors and a million tags, so that both layouts can be loaded in turn.

## The predictions

| | CPU of a search, in all | highest rate |
|---|---|---|
| One collection | 30 machines times 2.5 rounds times 0.15 ms, and 6 ms of work: 17 ms | 1,200 |
| A collection for each matter | 6 ms of work, and 2 ms of messages | 2,000, where the busiest matter's machines are full |
| The default mix on 30 million documents | 2.7 ms on each machine | 190, and 480 with the target's share of hits |
