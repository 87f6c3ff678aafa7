# Receipts

Each node signs its answers with a key of its own, and the cluster lists the public keys. A receipt signs a digest of
the request, the snapshot's hash chain and the hits, so it survives any JSON library. Signing costs about 1.4% of a
search's CPU.

A receipt must let a stranger check an answer years later, must cost under 3% of the search rate, and passes
through whatever JSON library a law firm has. [The reference](../docs/reference/receipts.md) has the format.

## Who signs

| option | why not |
|---|---|
| One key for the cluster, in the log | The secret would be in every voter's journal and every node's ledger. |
| A new key at each start, only in memory | Nothing to steal from a disk, but the list that the other side must hold would change with every restart. |
| **A key for each node, kept beside its marks** | Chosen. The list changes only with new machines and rotations. |

Rotation is one number in the ledger: a node whose key is older makes another before it next signs. So a node
that was down needs no message. A restored collection brings its own list of keys, which counts for it alone.

## The hash chain of an old snapshot

The ledger can't keep one link for each of 17 million writes a day. It hands the collection's link to the
shards that the write touches, and they store it in their segments: 40 bytes a write and shard. A search of the
newest snapshot reads the chain from the ledger, for nothing. An older one asks every shard for its latest link,
beside the search. An empty write touches no shard, so it was taken out of the chain.

## What is signed

A digest of the values, not of the JSON. The request is the one hard value: it has floats, and integers that
JavaScript rounds. So it travels as a string. Its vector is repacked as base64, and is kept as it was sent,
since scaling twice can move a bit. A check written in Python from the description in the docs alone agreed
with the fixture's chain, seal and 13 receipts.

## The cost

`cargo run -p tideline-api --example receipt_cost`: the fastest of 200 batches, in the dev profile, on a very
busy machine.

| request | k = 10 | k = 10,000 | size |
|---|---|---|---|
| text | 21 µs | 157 µs | 0.5 KB |
| text and a 768-d vector | 31 µs | 169 µs | 4.6 KB |

From that we first calculated 0.6% for the default mix, dividing by 5.3 ms of CPU a search. **Measured, it is
1.4%.** We sampled the three nodes of `tideline bench` (200,000 documents, a release build from about 55da500,
a very busy machine) with `perf record -e cpu-clock -F 499 --call-graph dwarf`, and counted the samples whose
stack holds the building, signing or serialising of a receipt.

| traffic | CPU a search | samples | in receipts | share | a receipt |
|---|---|---|---|---|---|
| default mix, 600 a second | 6.2 ms | 17,060 | 232 | 1.4% | 84 µs |
| the same, other requests | 5.9 ms | 18,381 | 249 | 1.4% | 80 µs |
| default mix, 150 a second | 11.8 ms | 21,347 | 167 | 0.8% | 92 µs |
| only text at k = 10, no writes, 1,500 a second | 1.4 ms | 10,327 | 347 | **3.4%** | 46 µs |

The last column is the share times the CPU a search. It is two to three times the loop's figure. The loop
keeps its fastest batch with warm caches, which a node between two scans doesn't have; we did not take the
difference apart. The share rises with the load, since the rest of a search gets cheaper, and we did not
sample at saturation. It leaves out the kernel's work for the longer reply, and any sample whose stack was
lost before it reached such a frame. It is a share of CPU, not a run with and without receipts.

**The cheapest searches miss the 3%**, as the last row shows. The least that any search costs is about 0.25 ms,
of which even the loop's figure is 8%.
Most of it is the signature: 15.7 µs with ed25519-dalek, 20.2 with ring's Ed25519 and 15.2 with ring's
P-256, so no library saves it. Signing the root of a tree of concurrent receipts would. We did not build it:
each receipt would carry hashes of other people's searches, and every future verifier would need the tree. If
traffic is mostly searches under 1.5 ms, that is version 2.
