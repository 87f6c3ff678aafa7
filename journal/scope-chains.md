# Scopes' hash chains, and `disclose`

Each scope has hash chains of its own in the cluster state: one for its documents, and one for each attribute that is patched in it. They are built from salted digests
of single fields, and a scoped receipt signs their root. A package can then hold one matter's history, with any document or attribute left out, and still prove that nothing is missing.

[The reference](../docs/reference/packages.md) has the definitions. Times were measured on a busy AMD EPYC (Zen 5), with texts of 200 words and vectors of 768 dimensions.

## The problem

A receipt has the chain of the whole collection, and only every document's digest gives that chain. So to check one matter, the other side got every client's documents,
with the privileged text and the reviewers' tags. Handing over bare digests for the other matters doesn't help: nothing then shows that they are of other matters. They are also unsalted, and so confirm guesses.

## What a scoped receipt could commit to

| | A. Chains in the log | B. A sum over the scope's documents | C. Chains that shards report later |
|---|---|---|---|
| How | The commit has a digest for each scope that it touches | Each shard adds and subtracts a curve point for each version, as it applies writes | Each shard hashes what it has applied, and tells the log |
| A write must first learn its ids' old scopes | yes | no | no |
| A patch, which takes about 4 µs | 0.6 µs more, on the coordinator | 20 µs more on each replica, for two points at 10 µs | as A, on each replica |
| A scoped search on 400 shards | nothing | 2 ms, to decompress 400 points at 4.8 µs | must wait for the reports |
| Independent of the number of shards | yes | yes | no |
| A package shows | the scope's history | only its documents | the scope's history |

Only A was built, and the figures here are from single operations. B is the most elegant: it needs no look-up and no starting point, and it leaks least. It fails the budget of 10% of a write's CPU, by a factor of 50 for patches. A lattice hash
in place of the curve takes only 0.3 µs, but its sum has 2 KiB, which every shard would store for each write and send with each search. C breaks at a restore or a split.

A fourth way avoids the look-up by putting all deletes and patches into one chain that every package holds. A package would then grow with the collection, and not with the matter.

## The digests

- **Salts are derived, not stored.** Stored ones would cost 16 bytes a version, and a rewrite of every old document. They come from the collection's secret and the upsert's digest, so two versions
  share none. The cost: whoever once had a whole archive has the secret, and can test guesses at a later package.
- **Absent attributes have a field too,** at a fixed place. I tried to avoid that on paper, since it needs the schema's history and costs 0.1 µs and 17 to 33 bytes for each attribute, used or not.
  With fields only for present attributes, their number shows which documents have a `privilege_reason`. Padding hides that only up to a threshold, and buckets by name leak whenever two attributes share one.
  Putting upserted values into the attributes' chains leaks nothing, but multiplies the state and every commit by the number of attributes.
- **Each patched attribute has its own chain.** The first draft had one chain for a scope. It showed which documents were tagged together and when, which is the reviewers' work even without the values. It also could
  not prove that a withheld patch left the disclosed attributes alone. Now a withheld attribute's whole history is one digest, salted anew for each root.
- **Ids are salted,** because the id of a withheld document can be a file name. Withheld records are sorted by those digests, or their neighbours would give the name away.
- **SHA-256, not BLAKE3.** Nearly all inputs have one or two blocks, and BLAKE3 uses no SIMD on fewer than four chunks. The design counted 8 µs for a document with it. It remains for salts and for the set hash, which need its extended output.

## Learning the old scope

An id's *home* is the scope of its last upserted version, even after that was deleted. So only a first upsert and a move change it. If a delete did too, clients that delete and write one id would overtake each other, where none did before.

The coordinator asks one replica of each shard for the homes, and its own if it has one. A small write does so while its parts are being stored. The replica answers at whatever write it has applied, so small writes stay put off.
The log refuses the commit if a write since then may have given one of the ids another home, by the same window of ids that serves [conditional writes](conditional-writes.md). A second try makes the replica catch up.

The design had every replica answer in its reply to `Store`. That saves a message, but does the look-up three times, and changes the one path that every write's safety rests on. A separate call is one new file.
Its price is that a write now needs one *serving* replica of each shard, where a majority that was still rejoining used to do, and that a paused replica can delay a write by 200 ms until it is noticed.

Only voters compare the ids, so that hundreds of nodes don't repeat it.

**That was not enough, and a bulk load on 200 machines collapsed.** I had reckoned with 50 loads in flight, and there were 3,200, of 2,000 ids each. Every one was compared with all others, and the window held only 500 of them,
so commits were refused and sent again: 151,000 entries for 9,000 writes, 100 writes a second where 600 were possible, and an election every 3 s. There were three mistakes.

1. Writes to other shards counted as rivals. Now the shards' queues say which writes can be, and a write with none stands whatever the window holds.
2. A large write looked its homes up before it was stored, which takes seconds. Now it does so afterwards.
3. The window had one size. It now has a million ids for each 50 nodes, up to four million.

Loads that touch every shard needed [a cure of their own](unsorted-loads.md).

## Four things that the design needed, and the code doesn't

| the design | what was built |
|---|---|
| Roots for old snapshots, stored in segments, carried through splits and fetched by a round | A receipt signs the root of *now*. A chain covers its own past, so that proves any earlier snapshot too. Shards store nothing, and a split has nothing to carry. |
| A seal for each package | The root covers the settings and a salted digest of each attribute's name. Only if the receipt's key is retired does the package get a second receipt, by a key in use. |
| A restore that computes the chains again | The seal carries them, and one command installs them. |
| A masked `chain` in scoped receipts | The receipt keeps its chain, but signs a salted digest of it. The package's copy drops both chain and salt. Reruns and the list of signers didn't change. |

The root is salted with the *collection's* last write. My first version used the scope's, which would have told any key with a filter which matters exist and when each was written to.

## Older collections

From `Begin` on, every write extends the chains. The leader then has the shards hash what each scope held at that moment, and commits the bases. Only then do receipts get roots. If a base were signed only when a package is made,
the operator could choose the scope's old documents after the dispute had begun.

The design hashed each document with its patches applied. That was wrong: a later purge keeps the digest of the upsert and of each patch, and not that of their result, so the base could never be computed again. The base has the same events as the chains.
It is a set hash (LtHash), so that 400 shards can contribute in any order without sorting 64 GB. Its 2 KiB, which ruled out option B, don't matter here, since only their digest is kept.
The leader adds the events up itself, one scope at a time. That has been run only on small collections.

## The list of signers

It had a digest for every write up to the last rotation, so that a retired key's seal could be checked: 0.9 GB for each day at 200 writes a second. Now a node records in the log at which write it seals, and the list has those writes.
It also keeps every write of the last 1,024 snapshots before the rotation, and those from before an upgrade or a restore, when seals went unrecorded. Neither part grows. An invented backup from the gap is undecided, where it used to be refuted.

## What withheld documents may do to an answer

The package states the withheld hits, and the verifier merges them into its own. The receipt's digest then confirms the statement. Counts get bounds: each withheld document adds at most one.
Rank fusion needs the withheld documents' ranks on both sides, since they move everybody else's score. `related` and later pages of `collapse` have no such bound, and are undecided if they differ.

Two forgeries turned up while I wrote the verifier, and both are tested. One id's events could be spread over two records, so that a deleted document lived on with the root intact.
And events could be added in a chain that the root doesn't list. A third is ruled out by reading only the attributes that a receipt's own root covers: an appended attribute with a withheld one's name would have seemed absent from every document.

## Figures

The workloads are those of `benchmarks/disclosure.py`, on one node with one replica, in an optimised build without LTO. That is the worst case, since the chains are computed once however many replicas there are.
The shares are `perf`'s samples in the chains' own functions and in SHA-256. They leave out the chains' part of `memcmp` and BLAKE3, which I put at one to three points more.

| 60,000 documents | CPU in all | the chains' share |
|---|---|---|
| A document of a bulk load | 135 µs | 3.6% and 3.9% in two runs |
| A document of a patch by filter | 12 to 14 µs | 9.0% at first; 5.8% once ascending ids were looked up by galloping |
| A write of one document | 2.3 to 3.6 ms | 0.8% and 1.0% |
| A scoped keyword search | 0.7 ms | 0.4% |

Whole programs, in turn, differ by more: a load went from 97–108 to 108–123 µs, a patch from 7.7–10.3 to 11.2–12.3 before the galloping, and a small write from 2.0–2.1 to 2.4–2.6 ms.
Those programs also differ in writes' authors and much else, and the machine was overloaded, so **that gap is not explained.** The call that a coordinator without a replica makes has not been measured.

A later pair of runs with `perf` on both programs gave 155 µs for a loaded document at c7f73982 and 139 now, 10.0 and 11.8 for a patched one, and 2.8 and 3.1 ms for a small write.
In the load SHA-256 has 2.8%. In the patch the chains have about 10%: 4.2 points to look up homes, about 2 to compare ids, and the rest to hash. The small write was not profiled.

| a matter with 1% of the documents, on 4 cores, three runs | of 20,000 | of 200,000 |
|---|---|---|
| `disclose`, which includes verifying | 0.054–0.062 s | 0.125–0.161 s |
| `verify` of the package | 0.015–0.019 s | 0.034–0.041 s |
| A backup (one run), and `verify` of the whole | 0.43 + 0.20 s | 3.48 + 1.11 s |
| The package's share of the time | 12% | 4.2% |
| Its share of the bytes | 1.00% | 1.02% |

**The target of 3% of the time is missed at both sizes.** About 65 ms are fixed, and the rest is 2.9%.
Syncing the files beside the verification changed nothing that could be measured: 0.127–0.188 s and 0.046–0.061 s against 3.79 + 1.10 s, or 3.9%.
The profile is flat, with SHA-256 first at 12%. A package is hashed three times: to make it, to check it before it gets its name, and by the other side.

## Not built

- `disclose` from an archive. It would need blocks that say which scopes they hold. Restore first.
- A check by replicas of the homes that a commit assumed, and an audit of the roots by `verify` of a whole archive. The simulation compares every chain with the acknowledged writes instead, and `disclose` verifies what it writes.
- Withholding a text but not its metadata, as a privilege log would.
