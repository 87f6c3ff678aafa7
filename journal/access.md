# Keys, walls and the audit log

API keys live in the replicated state, and a search checks its key again before it answers, so that revoking a key takes
effect at once without a second read of the log. The root and monitoring keys live in each node's configuration, so they
work when the cluster has no quorum. A write by a key with a filter commits only if no later write can have touched the
documents that were checked.

All figures are from development builds on a machine with a load average near 80 on 32 cores. They are CPU
time where they can be, and rough even so.

## Revoking at once, without a second read

A node that is cut off must not honour a revoked key, so the check needs a linearizable read of the log. A
search already makes one, for its snapshot. We weighed three ways to avoid a second, and built the last:

- Hand the fresh ledger from the gate down to the search, or the key down to where the read is. Both teach
  the search code about keys.
- Leases, which need a clock for safety. Nothing else here does.
- Let the search in on the local ledger's word, and **check again on the way out**. The local ledger never
  goes back, so by then it is as new as the search's read. The search code knows nothing of it.

Every other route simply reads first. That left a hole: someone who expects to lose a key can open a request,
hold back its body, and finish it after the revocation, making a new admin key. So changes check once more when
the body is in. A write with a key thus makes three batched reads; we didn't think that worth saving.

A small search over three nodes took 1.8 to 2.1 ms of CPU with no keys, and 1.7 to 2.0 ms with TLS, a key and the
audit log (three runs of 1,500 each, alternating). The difference is below the noise.

## Two keys live in the configuration

With every key in the ledger, a cluster without a quorum would refuse the metrics that show it and the forced
recovery that mends it. A node with an empty disk would also think that there are no keys. So the root and
monitor keys are hashes in `node.toml`, and "keys are required" is a fact of the configuration. That settles the
first admin key too, with no moment at which anyone may claim the cluster.

## A filter on writes

The version that a write replaces must be checked, but the log sees no ids, and another write can come between
the check and the commit. Two keys that both find an id free would both take it.

The commit now names the snapshot that was checked, and the ledger refuses it if a later write may have touched
its ids. Refusing on *any* later write to the shard would be enough, but we expected it to starve such a key on a
busy collection; a list of ids would make the record grow with the write. So each part carries 128 bits, one hashed
bit an id. A refused write is checked again without being stored again, up to 16 times.

Against four unchecked writers on the same four shards, each as fast as it could go:

| documents a write | rivals' writes a second | checked writes served | median | slowest |
|---|---|---|---|---|
| 1 | 67 | 90 of 90 | 79 ms | 211 ms |
| 300 | 54 | 36 of 36 | 161 ms | 784 ms |

Large batches set so many bits that all overlap, so there it is the retries that get a write through. A much faster
stream of large batches could still starve one, which then gets `overloaded`.

## What leaks

Receipts were to hold the statistics. With those, a key that only reads could ask for any word's frequency in the
other matters, so its receipts leave them out. Scores still tell of the words that it can see, and that can't be
closed without giving each key its own ranking. We also found that a hold's label, which anyone could read in a
collection's description, is likely to name a matter. `docs/guides/access.md` lists what remains.

## 1,000 collections

The way out of those leaks is a collection for each matter. Three nodes, three replicas, 20 documents in each:

| | 1 collection | 1,000 of one shard | 1,000 of four shards |
|---|---|---|---|
| idle CPU, a node | 0.9 to 1.0% | 0.9% | 1.1% |
| resident memory, a node | 57 to 62 MB | 140 MB | 250 MB |
| open files, a node | 21 | 24 | 24 |
| CPU for a search | 1.8 to 2.2 ms | 2.3 ms | 2.2 ms |
| CPU for a write | 9.2 to 9.5 ms | 8.9 ms | 11.6 ms |
| creating them all | | 7.4 s | 8.3 s |
| restarting the cluster | | 1.9 s | 2.5 s |

Nothing needed fixing. Each commit does show every replica on a node its shard, which is probably the 2 ms more
for a write at 4,000 shards, and would be the first thing to mend at ten times that.

## The audit log fails closed

A reading that nobody can account for is worse here than a refusal, and another node can take the request. So an
answer waits until its line is in the file, though not for the sync. For the same reason no file is ever deleted to
make room. A search's line took 210 bytes.
