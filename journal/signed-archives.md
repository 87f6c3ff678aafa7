# One signature for an archive

A backup ends by having a node sign its seal again, together with one digest of the list of all its files. Seal and manifest have a version number, and
that signature covers every field of both. The node doesn't know how the digest is made, so a later format can sign its files through the same request.

## The problem

A seal is made before a backup has any file. Up to 0.6.0 each later fact therefore got a patch of its own, shaped so that older programs would skip it:

| fact | how it was protected |
|---|---|
| The writes | By the hash chain in the seal |
| The ends of the signing keys | By a second signature, asked for with a header |
| The numbers of shards and replicas, and that the ends exist | By a third signature, asked for with another header |
| That the third signature exists | By spelling the time's zone `+00:00` and not `Z` |
| The idempotency keys | [Not at all](bugs/archives-and-purges/bug-f-unsigned-idempotency-keys.md) |
| The scope that an erased version was in | Not at all |

## The options

| option | what speaks against it |
|---|---|
| The node signs each page of keys as it gives it out | A fourth kind of signature, and one more for each later file. A missing page needs yet another rule. |
| The first seal has a digest of the keys | A voter would hash a day's keys for each seal, and they expire and arrive while the pages are read. |
| Take a new seal at the end, with the digest | Under steady writes it is always of a later snapshot than the files. |
| A second signature beside the seal | There would be two signers to check against the list, and the second could be stripped unless the first announced it. |
| **Sign the same seal again, with `files`** | Chosen. A node signs a statement that is some minutes old, which needs the two checks below. |

The node accepts a seal only from a key of its own cluster that is still in use. Otherwise a thief could have an invented seal of a retired key signed by a good one.
Its own key must also be among the seal's `signers`. If either fails, the answer is `conflict`, and the backup takes a newer seal and copies what has been written since,
as it does when a purge overtakes it. Any node will do, so a load balancer needs no affinity.

The new digest is built on the old one, `H("tideline whole seal", old digest, new fields)`. A setting that is added to the old one is thus signed in both versions,
and a new signature never passes for an old one, so the version can't be stripped.

**What it does not do.** An admin of the collection can have any list of files signed. The hash chain still holds the writes, but that admin can forge idempotency keys.
`restore` checks the signature and not whose it is; `verify --signers` does that.

## The file of keys

It is now named by its digest. Under one name, a backup that was killed between that file and the manifest would have left an archive that fails its own signature. Three things followed:

- A reader can find the file gone, because a backup has just ended. It reads the manifest again, and fails only if that is unchanged.
- Every backup now deletes a file. A bucket whose policy allows no deletion took backups before, so failing to delete old keys is only reported. Two fixed names in turn would
  need no deletion, but on S3, which has no lock, the loser of two backups would overwrite the winner's file.
- "Delete the damaged file and restore again" no longer works, so `restore` has `--without-idempotency-keys`.

Of 300 backups with purges between them, 230 were killed at a random moment. The archive verified after all 300, and the next whole backup left no stray file.

## During an upgrade

My first plan was to refuse a node of 0.6.0, which can sign no files. But the fault test of the upgrade takes backups through all nodes, and an operator would want that too. So the manifest's
version follows the seal's, and a backup through such a node writes version 1. That costs two headers in the client and one branch in the backup, which can go with the next release.
The other direction is not kept: the `backup` of 0.6.0 fails on a new node's seal, and changes nothing. Keeping it would have kept all three signatures in the server.

## Cost

CPU seconds of the command and of the node, three runs in turn on a busy machine (AMD EPYC, Zen 5). 0.6.0 is a release build, and this one a less optimised development build, which
explains most of the node's difference: it also took 16% longer to load the same documents.

| | 0.6.0 | now |
|---|---|---|
| Backup of 20,000 documents with 768 dimensions, and 200,000 patches | 0.95 to 1.12, and 0.94 to 1.03 | 1.07 to 1.16, and 0.94 to 1.09 |
| Restore of it | 1.02 to 1.07, and 2.4 to 2.7 | 1.08 to 1.22, and 2.9 to 3.1 |
| `verify` of it | 1.69 to 1.91 | 1.93 to 2.15 |
| Backup of 10,000 writes with keys | 0.06 to 0.07, and 0.04 | 0.08, and 0.05 to 0.07 |
| Restore of it | 0.08 to 0.09, and 1.2 to 1.3 | 0.10, and 1.6 |
| Its file of keys | 373 KB | 464 KB, with [the chains](restored-idempotency-keys.md) |
