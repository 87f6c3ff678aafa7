# Cluster version 7

Release 0.9.0 changes the log, segments, archives and receipts, and gets one new version of each. They are agreed here first,
because many changes touch the same few types. Each part's own entry has its exact fields, and the options that lost.

## The problem

At `626af292` the known issues listed twelve ways to lose data or answer wrongly. Most came from guessing a fact that could have been
recorded, such as a request's age or the history that a number belongs to. A search inside one matter paid for the whole shard
and its past, because no structure was ordered by document. A node shared its shards with only four others.

## Rules for all of them

- An absent field or section means what older data meant. Old logs replay as they ran, and a new rule of the state begins at
  the position of `RaiseVersion(7)`.
- A rule may not draw a random number or read a clock. The proposer does, and puts the value into the command.
- A running cluster is at version 6 or 7. It takes 7 as soon as all its nodes support it. Until then a node writes nothing to its disk,
  and sends nothing to a peer, that 0.8.0 would misread. A request that needs 7 is refused with `conflict`, which names the nodes in the way.
- A cluster below version 6 is stopped, and raises its version before it serves. Its data opens as it is, or after `migrate`.
- What a rolling upgrade alone needs is kept in modules named `from_version_6`, which the release after 0.9.0 deletes.
- Advice, such as a rota or a cutoff, stays out of the log and of all digests.
- Whatever is derived from documents lies in a segment's file or is rebuilt from one, so that a purge reaches it.
- Until 0.9.0 is released, all of this may change without a migration. No fixture is made of it before then.

## The log

| fact | where it is recorded | what it replaces or allows |
|---|---|---|
| Which history a number belongs to | In the number: each force or restore skips to a random one. `Tideline-Position` also names the log, its leader epoch and its commands, by `Ticket::digest` and `ClusterState::trail`. | Skipping to numbers that a clock gave |
| That a cluster was founded, and whether it may grow | The founding entry | Permits, setup ids, and listening for a former cluster |
| The first answer of a load | Beside its idempotency key, or derived from what is | Judging a resend's records anew |
| That a hold or a grant has had an earlier life | `Collection::earlier_holds`, `GroupRecord::is_renewed` | Estimating the age of an undated request |
| The root and monitor keys' hashes | [The cluster state](root-keys-in-the-log.md), changed by a command | Trusting a copied configuration |
| That one group [hands documents over](bugs/access/bug-own-tag-keeps-a-document-readable.md) to another | `Grant::receives_from` | A tag that keeps a marked document readable |
| The places of attributes that come together | `ScopeKeys`, ordered by their salts | The order of their names |
| A collection's state: `open`, `closing`, `closed`, `opening` or `following` | `Collection`. Absent means `open`. A closed one keeps its settings, holds, chains and its archive's seal. | Closing a matter, and a second site |
| Whether a collection splits by itself | `Collection`. Absent means that its shards were given. | Matters without sizing |
| Scattered placement | A new `PlacementOrder`, whose shuffle is seeded by the collection's uid | The ring |
| The snapshots that a purge spoils in each scope | With the purge, where a replica applies it | Looking up every purged id for each old view |
| The third token rule; `decimal(S)` | `Schema`, and so seals and receipts | |

## Segments

Format 2 is a directory of named sections, and a reader takes an absent section for empty. So the new structures are sections, and no
file needs rewriting before it can be read. 0.8.0 may ignore a section that only saves time, so those can be written at version 6 already.
One that changes what a file means waits for version 7, and makes the file format 3, which 0.8.0 refuses.

| sections | what they hold | needs version 7 |
|---|---|---|
| `columns/*` | For each attribute, a value's number by ordinal | No |
| `terms/*` | What lets a pattern skip other scopes' words | No |
| `erased/lives` | For each scope, the snapshots that showed its erased versions | No |
| [Saved patch logs](saved-patch-logs.md) | Each segment's settled patches, in a derived file that only the replica's own manifest lists | Yes |
| No `patches/digests` | A patch's digest is computed from its row. 0.8.0 would call such a file malformed. | Yes |

The cells for [a seeded cutoff](seeded-cutoff.md) have no section, since they are made from the codes when a file is opened.

## Archives and receipts

The archive's manifest goes to version 4 only if runs gain salts, and receipts go from 2 to 3. Earlier ones are read, verified and rerun as they are.

| fact | where |
|---|---|
| A salt for each version of a document, and the idempotency key in a request's digest | Runs, and so the hash chains |
| That a collection was dropped or closed | A signed [ending](dropped-in-archives.md) beside its manifest, so that a restore doesn't bring it back |
| That a history goes back to a seal which may not list its lost snapshots | The seal's `vague_through` |
| What a follower needs: shard counts, keys and grants if asked for, and which site may add to the archive | The seal, and [three files](a-second-site.md) beside the collections' folders, one with [renewed seals](backups-of-many.md) |
| Several collections, each with its history | One receipt |
| The sentence and the model of a search by meaning | The receipt, as signed notes that a rerun ignores |
| A new rule of scoring or of tokens | The receipt's `scoring` |

## What is left of the earlier versions

No cluster serves below version 6, so nothing writes for 0.7.0 or earlier any more: not the summaries of ids in commits, not parts without authors, and not the reports that were held back while a purge reached the quarantine.
`Command::since` names only what needs 7. The rules of the state keep their gates, since old logs replay by them. Three things stay that no running cluster needs:

| what | why |
|---|---|
| The writer of segment format 1 | The tests and the fuzzer of its reader make their files with it, for any seed. Fixtures would cover less. |
| A shard below version 6 takes writes while no replica serves | Two tests need that to leave the data that 0.7.0 could. |
| The frontiers of groups in postings | Only 0.6.0 searched by them, but they are part of a layout that 0.8.0 reads during an upgrade. |
