# Receipts

A receipt must let a stranger check an answer years later, must cost under 3% of the search rate, and passes
through whatever JSON library a law firm has. [docs/reruns.md](../docs/reruns.md) has the format.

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

The default mix of `tideline bench` took 5.3 ms of CPU a search (50,000 documents, one node, the same busy
machine), so receipts are about 0.6% of it. That is a quotient, not a run with and without them.

**The cheapest searches miss the 3%.** The least that any search costs is about 0.25 ms, of which a receipt is
8%. Most of it is the signature: 15.7 µs with ed25519-dalek, 20.2 with ring's Ed25519 and 15.2 with ring's
P-256, so no library saves it. Signing the root of a tree of concurrent receipts would. We did not build it:
each receipt would carry hashes of other people's searches, and every future verifier would need the tree. If
traffic is mostly searches under 0.7 ms, that is version 2.
