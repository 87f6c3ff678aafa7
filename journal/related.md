# `related`: families across shards

The coordinator collects the values that the inner filter's documents hold, and sends them to all shards inside the filter. Each shard that
scans works out its share of those values again, and the ranking is served only if the shares add up. It costs about 40 ms when the inner filter passes
a tenth of a million documents and 105 ms when it passes half, so it misses its target of 50 ms for very broad filters.

## The problem

Ids are hashed to shards, so a family's members lie anywhere. No shard can tell by itself whether a document has a relative that passes a filter.
Placing families together would solve it for one attribute, but threads and duplicates are other groupings, and patches can change them.

## What the proof binds

A wrong set of values would give a wrong answer that passes every rule about floors. The statistics had the same problem, and the same cure serves.
The set travels with a count of holders for each value. The sum of each value's hash times its count is a fingerprint that adds up over
any division into shards and segments. It is one more field of `Statistics`, so `prove` did not change. A test removes a value from a shard's answer, or adds one,
and the search is refused.

The price is that the inner filter runs twice. A third run is nearly avoided: a document that passes the inner filter and has a value is
in the set by that value, so the scan applies the inner filter only to documents without one.

Under a key's filter, that filter is joined to the inner one too. Otherwise a hidden attachment would show itself by bringing in its visible
message. A rerun checks the same of a receipt, since another key could have made one whose outer filter alone is the same.

## Making it cheaper

The values are kept end to end in one buffer from the start, since a string for each would have cost more than the whole budget. The first version then
merged that list with each segment's sorted values, comparing bytes. These are CPU milliseconds on one core of a machine that others kept
full, for a million e-mails in twelve large segments, so only large differences mean anything:

| how a segment finds the values | inner filter passes 10% | half |
|---|---|---|
| A merge that gallops in both lists (`ca7f8ca`) | 89 | 217 |
| A hash table of the values, shared by all segments (never committed) | 140 | 365 |
| A merge on eight bytes after the common prefix, eight values at a time (`353fa08`) | 63 | 165 |

The last two rows are of the less optimised builds that tests use, and also have the branchless counting and the packed encoding of that commit.

We guessed that the hash table would win, because it has no mispredicted branches. It lost badly: each hit missed the cache three times, for the slot, the
key's bounds and the key, and those were 40 to 50% of the profile. Both lists are sorted, and reading them in order is what matters.

## Figures

`benchmarks/review.py`, on a million e-mails in 500,000 families and four shards. The node has one core.

| the inner filter passes | that filter alone, counted | with families, CPU ms, three runs | within 3 times the filter, or 50 ms? |
|---|---|---|---|
| 0.1% | 0.5 | 9.0, 8.1, 8.1 | yes |
| 10% | 0.5 | 40, 39, 40 | yes |
| half, in 333,232 families | 1.3 | 105, 103, 105 | no |

These are of `83dd909`, on an otherwise idle AMD EPYC.

The profile of the last row is flat. Finding the values in the columns takes about a sixth, merging the segments' and the shards' lists a quarter, walking the columns
twice and hashing a fifth, and copying bytes most of the rest. No single step would halve it.

What would change it is numbering the values once for all of a node's segments, so that a node that holds every shard could work on bitsets. That
does nothing for a cluster of many nodes, where the values must travel as strings, and it costs memory for every family, so we did not build it.

Tallies first ran in one piece, on the threads of lowest priority, where a node busy with ordinary searches would have left them waiting.
They now pause like any filter, and take short turns.

## The figures of release 0.7.0

`benchmarks/review.py related` ran a release build of `a9a3e30a` three times on an AMD EPYC (Zen 3, no AVX-512), with other benchmarks on other cores. Its checks of the counts passed.

| CPU ms on one core | counted alone | with families |
|---|---|---|
| A word in 0.1% | 0.5, 0.5, 0.5 | 6.9, 6.0, 7.4 |
| A word in 10% | 0.5, 0.5, 0.5 | 40.2, 40.2, 38.7 |
| A filter that passes half | 1.5, 1.3, 1.4 | 94.8, 112.8, 96.2 |
