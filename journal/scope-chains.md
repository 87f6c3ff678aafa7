# Scopes' hash chains, and `disclose`

Each scope gets hash chains of its own in the cluster state: one for its documents, and one for each attribute that is patched in it. They are built from salted digests
of single fields, and a scoped receipt signs their root. A package can then hold one matter's history, with any text, vector or attribute left out, and still prove that nothing is missing.

This is a design. **None of it is built.** Times for single operations were measured on one core of a busy AMD EPYC (Zen 5), five times each, with texts of 200 words
and vectors of 768 dimensions. Everything else is arithmetic. [The archive's format](archive-format-2.md) is its other half.

## The problem

A receipt has the chain of the whole collection, and only every document's digest gives that chain. So to check one matter, the other side gets every client's documents,
with the privileged text and the reviewers' tags. Handing over bare digests for the other matters doesn't help: nothing then shows that they are of other matters. They are also unsalted, and so confirm guesses.

Receipts that are issued before this is built will always need the whole archive.

## What a scoped receipt could commit to

| | A. Chains in the log | B. A sum over the scope's documents | C. Chains that shards report later |
|---|---|---|---|
| How | The commit has a digest for each scope that it touches | Each shard adds and subtracts a curve point for each version, as it applies writes | Each shard hashes what it has applied, and tells the log |
| A write must first learn its ids' old scopes | yes | no | no |
| A patch, which takes about 4 µs today | 0.6 µs more, on the coordinator | 20 µs more on each replica, for two points at 10 µs | as A, on each replica |
| A scoped search on 400 shards | nothing at the newest snapshot | 2 ms, to decompress 400 points at 4.8 µs | must wait for the reports |
| Independent of the number of shards | yes | yes | no |
| A package shows | the scope's history | only its documents | the scope's history |

B is the most elegant: it needs no look-up and no starting point, and it leaks least. It fails the budget of 10% of a write's CPU, by a factor of 50 for patches. A lattice hash
in place of the curve takes only 0.3 µs, but its sum has 2 KiB, which every shard would store for each write and send with each search. C breaks at a restore or a split. **A is chosen.**

A fourth way avoids the look-up by putting all deletes and patches into one chain that every package holds. A package would then grow with the collection, and not with the matter.

## The digests

`H` is as in [the reference](../docs/reference/receipts.md#the-digests). `K(key, …)` is keyed BLAKE3 over the same framing, and may give several keys of 32 bytes at once.

Each collection has a random `secret`, which the proposer draws. It is in the cluster state and in whole archives, and never in a package or a receipt.

```text
id_key    = K(secret, "id", scope, id)
tag       = K(id_key, id)                         stands for the id, within this scope only

salts     = K(secret, "salts", id, content)       one for the text, one for the vectors, one for each attribute
field     = K(its salt, its bytes)                an absent value is no bytes; a present one is tagged as today
version   = H(text's field, vectors' field, each attribute's field in the order in which the schema gained them)

event     = H("enter", tag, version) | H("leave", tag) | H("purge", tag)          in the scope's chain of documents
edit      = H("edit", tag, K(K(the patch's salt, name), that attribute's edit))   in the scope's chain for that attribute

chain     = H(chain before, the write's number, H(the write's events or edits for this chain, sorted))
root      = H("scope", base, chain of documents, for each patched attribute by name: name, K(mask, its chain))
mask      = K(secret, "mask", scope, name, the number of the scope's last write)
```

An upsert is `enter`. A delete is `leave`. A move is `leave` in the old scope and `enter` in the new one, under unrelated tags, so the old matter sees a delete and nothing more.

Why each part is as it is:

- **Salts are derived, not stored.** Stored ones would cost 16 bytes a version, a new field in segments, and a rewrite of every old document. `content` is today's digest of the whole document, so two versions
  share no salt, and a purged one is as hard to guess as it is now. The cost: whoever once had a whole archive has the secret, and can test guesses at a later package.
- **Absent attributes have a field too.** Otherwise a package would show which documents have a `privilege_reason`. The schema's order of attributes must then be recorded, and each `enter` says how many there were.
- **Each patched attribute has its own chain.** My first draft had one chain for a scope. It showed which documents were tagged together and when, which is the reviewers' work even without the values. It also could
  not prove that a withheld patch left the disclosed attributes alone. Now a withheld attribute's whole history is one digest. The mask keeps two receipts from showing which of the withheld attributes has changed between them.
- **Ids are behind tags,** because the id of a withheld document can be a file name.

| for each document, on the coordinator only | µs |
|---|---|
| The text's field, 1.1 KB | 1.8 |
| The vector's field, 3 KB | 3.4 |
| Twelve attributes, the salts, the tag, the version and the event | 2.8 |
| In all, beside the 105 that an upsert takes on a node with one replica | 8 |

That is 8% with one replica, and about 3% with three. BLAKE3 runs at 0.12 µs a KB in bulk, but uses no SIMD on so few chunks, so hashing many documents abreast could save most of the first two rows.
A patch of one attribute takes five short hashes at 0.11 µs, which is 15% with one replica and about 6% with three. **That may miss the budget on a single node.** Measure it first; the tag's two hashes can be had from the look-up if shards cache them.

## Learning the old scope

An id's *home* is the scope of its last upserted version, even after that was deleted. A delete or a patch goes to the home's chains. An upsert *rehomes* the id if it has no home, or another one.
`cluster_by` can't be patched, so nothing else does. A purge goes to every scope that one of the id's versions was in.

1. A replica that stores a part also looks its ids up, at whatever position it has applied. It answers with their homes and that position. That needs no further round trip, and doesn't make it apply the small writes that it has put off.
2. The coordinator takes each shard's newest answer, and builds the digests.
3. The commit has the oldest of those positions, and the short hashes of the ids that it rehomes. The log sends it back if a write since that position may have rehomed one of its ids.
4. A second try asks the shards at the newest snapshot, as [a conditional write](conditional-writes.md) does.

Only rehoming writes count as rivals. If every write did, a hundred clients that update one document would overtake each other until they failed, where today none does.
The window of recent ids already exists, and needs one more list for each write. It holds a million ids, so a replica that lags further than that costs a second try.

A wrong home would give a chain that no package satisfies, and nobody would notice until a dispute. So a replica that applies a write checks the homes that the commit has assumed, by a digest in `PartCopies`, and a mismatch is a bug.
`verify` of a whole archive computes every root again.

## What the log and the shards keep

| where | what | size |
|---|---|---|
| `Collection` | `secret`, the order of the attributes, the position at which the chains began | |
| `Collection` | For each scope, its base, its last write and its chains, in a map that shares its nodes between copies | With 5,000 matters and five patched attributes, 1.3 MB |
| `Commit` | For each chain that it extends, the scope, the attribute and a digest | 50 bytes each; 250 KB for a patch across 5,000 matters |
| `PendingWrite`, and then the segment | For each scope that a write touches, the root and the chains after it | On one shard only: that of the write's least id in the scope, so that a split carries it along |
| An erased version or patch | Its `version`, or its edits' digests with their names | 32 bytes each |

A search at the newest snapshot takes the root from the cluster state. For an older one it asks the shards for their last entry up to that snapshot, as `Task::Chain` does for the collection's chain.

Nothing limits the values of `cluster_by`, and someone will use a thread's id. Only the first 65,536 scopes get chains. Receipts of the others have no root, and `disclose` says why.

## Older collections

`BeginScopeChains` draws the secret, and from its position every write extends the chains. Each scope's `base` is the digest of the sorted `enter` events of its documents as they were then, with their patches applied.
Shards compute those in the background, which reads every document once: 2 billion at 11 µs are a minute on 400 cores, so the disks set the pace. To bound memory, the base has two levels, by the first byte of the event.
`SetScopeBase` then records it, and only receipts from then on have a root. A purge in between does no harm, since what it erases keeps its `version`.

The base must be in the log before a receipt uses it. If it were signed only when a package is made, the operator could choose the scope's old documents after the dispute had begun.

A restore takes the secret, the bases and the roots from the archive, and computes the chains from the writes.

## Receipts

A scoped receipt becomes version 2. It gains `scope_root`, and its `chain` becomes `K(secret, "chain", the collection's chain)`. The plain chain would undo the salts: two receipts on either side of a write of one document
confirm a guess at that document. A rerun and a whole archive have the secret, and check it as before.

## The list of signers

It now has a digest for every write up to the last rotation, so that a retired key's seal can be checked: 0.9 GB for each day at 200 writes a second. Those digests confirm guesses too.
Record the fact instead: when a node [signs a seal's files](signed-archives.md), it first commits 16 bytes of that seal's digest. The list then has, for each retired key, the seals that it made, and a thief's is not among them.
That is 6 KB a year for nightly backups of a collection. The state keeps the newest 65,536, and an older seal is undecided, which a new backup cures. A cluster that can't commit still signs, unrecorded.
The digests of single writes stay only for the time before this began.

## A package

`tideline disclose RECEIPTS -o FOLDER` reads the scope's history from a cluster or from a whole archive. It needs the first for its seal.

```text
package.json     version, collection, scope, settings, what is withheld, the files with their digests, and a seal
receipts.jsonl
base, documents  the events of those chains
edits/NAME       the edits of one disclosed attribute
produced         for an export, each id and the digest of its text, with the receipt that found it
```

The seal is a scope's: it has the scope's root and last write in place of the collection's chain, and no holds, shards or `lost`. Its settings name only the attributes, since another matter's name could be in a hold's label.
It signs `files` through the same request as a backup's. Attribute names are shared by all matters, so withheld ones are given only by their place.

The files use the archive's blocks. Within them, with `v` for an unsigned LEB128:

```text
write    v number less the one before; v count; then its events in the order of their digests
event    u8 kind; u8 whether the id is shown; then id_key (32), v length and the id, or else the tag (32)
enter    then u8 form: 0 the version's digest (32), or 1 with v fields, each of them
           0 and its digest (32), or 1, its salt (32), v length and its bytes
edit     the id or the tag as above; then 0 and the inner digest (32), or 1, its salt (32), v length and the edit
```

A version that no receipt's snapshot shows travels as a digest, so deleted documents and earlier drafts stay private. Salts and digests add about 0.5 KB to a document of 3.3 KB. A matter with 1% of the documents
takes about 1.2% of the archive's bytes. Finding its events without reading the rest needs the archive's blocks to say which scopes they hold.

| `verify` finds | verdict | exit code |
|---|---|---|
| The roots agree, nothing that a receipt reads is withheld, and the answer is the same | `VERIFIED` | 0 |
| The same over the disclosed documents, with the receipt's statistics, and with the withheld hits where the package puts them | `VERIFIED OVER 9,940 DOCUMENTS; 60 are withheld, and what they did to the answer rests on the receipt` | 4 |
| The search reads a withheld attribute, or goes through `related` while any document is withheld | `NOT VERIFIED: undecided` | 1 |
| An event is missing or changed, one id has two tags, or a withheld hit's id fits no withheld tag | `NOT VERIFIED` | 1 |

An open key gives 3 as it does today, and that comes before 4. The rules for withheld documents are those for purged ones, which `StatedStatistics::is_consistent_with` already has.

**What a package still tells.** `disclose` lists these, and stops unless they are accepted: the statistics, which count withheld words; the ids, ranks and scores of withheld hits; counts and facets that include withheld documents;
a key's filter and name; and which attributes have ever been patched in the matter. It always shows how many documents each write of the matter had, and the gaps between write numbers.

**What it can't prove.** That a withheld document deserved to be. Nor that the cluster put each document into the chain when it was written, which is the same trust as that the collection was complete.

## What the cluster's version must carry

If this is built before 0.7.0 is released, it joins version 5. Otherwise it is version 6, and only receipts of the time between are worse off: `BeginScopeChains` works at any position.

| already in version 5 | still to add |
|---|---|
| The window of recent ids, and the retry of an overtaken check | `BeginScopeChains`, `SetScopeBase`, `NoteSeal`; the secret in `CreateCollection` and `BeginRestore` |
| A seal with a version, which signs any digest of files | `Commit::scopes`, the rehomed ids, the position of the look-up, and the digest of the homes; the same chains in `RestoreBatch` |
| | The homes in the answer to `Store`; the roots in segments; the digests in `Change::Erased` and `ErasedPatch` |

The last row needs a section in [segment format 2](segment-format-2.md), which finds sections by name. Passages must be part of the vectors' field from the start.

## The order of work

1. The digests in `model`, with fixed test vectors, and a slow twin in `reference` that gives every root from a list of writes. Measure the patch.
2. The state's rules and the look-up, for new collections. The simulation compares each root with the twin's, amid moves, purges and hot ids.
3. Roots at old snapshots, receipts of version 2, and reruns. From here on new receipts are good for packages, so ship this first.
4. Erasures, backups and restores keep the digests, and `verify` audits the roots.
5. The bases of older collections.
6. `disclose` and its verdicts. A test searches the package's bytes for every other matter's ids, names and words, and another drops or alters each event in turn.
7. The recorded seals, the lists of exports, and encryption.
