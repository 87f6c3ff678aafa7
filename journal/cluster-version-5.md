# Cluster version 5

Version 5 records the facts that recovery, salvage and import used to guess, and everything else that release 0.7 adds to the log.
A cluster takes it as soon as all its nodes support it, and a new cluster begins at it. It is agreed here first, because seven
changes touch the same few types, and a release gets only one version.

## The problem

At `c7f73982` the README listed 22 known issues. Most came from one habit: the code inferred a fact that nobody had written down,
such as which cluster a log belongs to, whether a part was ever committed, or who wrote a document. Each cure added a special case, and
`consensus` and `replication` grew by 74% and 86% in four releases.

## What the version holds

| fact | where it is recorded | what it replaces or allows |
|---|---|---|
| The cluster's random id | The log's first entry, with the version. An older log gets it from the migration. | Comparing nameless logs |
| A collection's random `uid` | `Collection`, its parts and its manifests. `CollectionId` stays the position that created it, which a log that has gone back can give out twice. | Guessing whether one number means two collections |
| Which part a write was | Its name, in the replica's checkpoint | Guessing whether a part is a saved write |
| That a part was committed | A commit note, synced on a majority of the shard's replicas before the write is acknowledged | Unclaimed parts, and their handover |
| Which ids a write changed | Short hashes in `Commit`, kept in [one window](conditional-writes.md) of the cluster state. They may force another check. Only whole ids refuse a write. | 128 bits, in which every large write overlaps every other; `if_unchanged_since` |
| A collection's token rule | `Schema`, and so receipts and seals. Absent means the first rule. | Folding accents without moving an old score |
| Which write a restored idempotency key belongs to | The hash chain after that write | Acknowledging a resend that the restored history lacks |
| A hash chain for each scope | See below | Verifying one matter alone |
| A shard's share of the ids | A modulus and a residue. Absent means the collection's count of shards, and the shard's index. | Splitting |

## Rules for all of them

- An absent field means what older data meant, so old logs replay as they ran. A new rule begins at the position of `RaiseVersion(5)`.
- A rule may not draw a random number. The proposer draws it, or the rule derives it from something that was drawn.
- Until the version has risen, a node writes nothing to its disk and sends nothing to a peer that 0.6.0 would misread. The rolling
  upgrade and its way back depend on that. A request that needs the version is refused with `conflict`, which names the nodes in the way.
- The program supports 4 and 5 only. Older folders go through one migration, with the cluster stopped.
- Until 0.7.0 is released, version 5 may change without a migration. No fixture is made of it before then.

## Why it rises by itself

Versions 2 and 3 waited for a request that needed them, which kept the way back open for longer. Version 4 mended faults, and so rose at once.
Version 5 does both, and the faults decide: a cluster that stayed at 4 would acknowledge writes without commit notes, and would need the
unclaimed parts that the notes replace. Keeping both mechanisms alive is the debt that this version removes.

## Room for scopes' chains and splits

Neither is built yet, and both constrain the rest.

A scope's chain must be extended by deletes, patches and moves between matters, whose old scope only the shard knows. So it needs the look-up
that conditional writes make, and the commit must be refused if that look-up has been overtaken. The hashes of ids therefore serve any
check before a commit, and not only `if_unchanged_since`.

A shard is `hash % n`, so multiplying n nests each child in its parent. Commit notes and part names in checkpoints name a write and a part,
and must not assume that a shard's index means the same ids for good.
