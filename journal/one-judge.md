# One judge of what may leave

A document is handed over only if a node has no objection to it that the user has not waived by name. The console, `export` and `disclose` send the leaving ids and their
waivers to `POST .../objections`, and judge nothing. A purge keeps a hash of the family, so it stops that family and no other.

## The problem

0.9.0 had two routes. One listed the marks of some documents and their relatives, and the other every removed document of a scope. Each of three clients made a verdict of those lists,
of several searches and of the documents' versions. Testers found over a dozen ways past it in plain use, and all had one of three causes: a filter was read as consent,
a list was partial and nothing said so, or the purge had erased the fact that was needed. The second route also cost by the collection's past.

## The rule

The shards give *sightings*: a document's families, marks and withheld values at each snapshot that it leaves as, and at the end of each version. One round asks about the leaving ids, and one about their
families. `model::objections::Hearing` turns those into objections, with no IO. Both rounds read one snapshot, so the races between a client's several requests are gone.

| question | chosen | the other options |
|---|---|---|
| Which ended versions count? | All, unless the next has the same text, scope and family. That is recoding, as by a patch. | Only deletes: a slip sheet frees the family. All: a program that corrects a mark by an upsert needs `--released` for good. |
| What lets a marked document's family go? | A `--withhold` that passes the document for its id or one mark alone, and fails a blank one. | Any withholding that it meets: `custodian=counsel` then decides about a mark that nobody has seen. |
| A key with a filter | It is stopped at every family until it waives the check, unless the filter tests only the scope. | Looking at hidden relatives would tell the key of them. |
| A key with scopes | It is told of versions that were in its scopes, even if the id has since left them. | Dropping those was the leak. |
| `disclose` and a returned relative | It stops. | Withholding it needs no flag, but the package would then contradict the export that it is to prove. |
| The console's "Withhold them" | It ticks the box for the rest of the family in the next dialog, where that can be seen and undone. | An empty box was built first. It added a step to the tutorial, for a decision that had just been made. |

## Families that move

The first rule sought only a document's present family in the export's scope. So a move or a new numbering parted it from a purged message. Now it is tied to every family that it has had, in every scope, and the shards are asked once for each scope.

| question | chosen | the other options |
|---|---|---|
| A relative that moved along with its mark | Its next version stands in, if that has the same text. | Counting the ended one would need `--released` for good after any move of a matter, even once the mark is lifted. |
| A value that the document no longer has | Only members count that were purged, deleted, replaced or moved by then. | With all members, numbers that shift by one tie each family to its neighbour, and a corrected placeholder ties everything. The price is that refiling a document parts it from a marked relative that is still there. |
| A key that lacks the earlier scope | It must waive hidden relatives for the documents that came from there. | Judging that scope for it would need no flag, but would tell it of marks and purges there. |
| A parent without a value | It is sought by its id, in a question of its own. | In the same question, a slip sheet's id would have traced an old purge. |

## What a purge keeps

It keeps 64 bits of a hash of each keyword whose attribute is named like a family or is `message_id`, from every version and patch. Hashing every keyword would serve any `--families`, but would confirm guesses
at senders, file names and subjects, which a purge must erase. The list of names is frozen, since a missing hash says that the document had no such value.

The hashes are entries of the change's traces, under a chain's number that no attribute can have. A field of their own would have been plainer, but would have changed the history's JSON, the archive's blocks and
every place that builds an erased change. A sorted section of each segment finds them by bisection. A replica records them if it rewrites its file at version 8, so replicas may differ about a purge during the upgrade.
One without the hashes only objects more.

A purge without a hash is *untraced*, unless a remaining family is named after it by more than a number, or it was of imported mail and only its family is sought. That goes for purges before version 8, and for a `--families` attribute of another name.
0.9.0 let a plain export go on then. It now stops, and `--unrelated` waives only this doubt, so that nobody gets used to `--released '*'`. Finding untraced purges reads the scope's erased rows, in constant memory.

## Checks and cost

`tests/test_objections.py` lists all 2,197 histories of three steps, out of thirteen, for a family of three, and 338 in which the message's own cell is empty. It compares the route with a brute force at each of four snapshots under five keys, and the three clients at the last.
With its first ten steps it passed at once, since none moved or renumbered an attachment. The design's two slips were found by older tests: a term report that counts by `thread` made whole threads into families, and the console's empty box.

These are seconds, for 50,000 documents in families of three, with partly unoptimised builds on a busy machine (Intel Xeon, Emerald Rapids). The programs took turns, with three runs each time.

| | before | after | after, in the noisiest turn |
|---|---|---|---|
| An export of all, without texts | 3.0 to 3.8 | 2.8 to 4.4 | 6.1 to 7.4 |
| An export of 100 | 0.08 to 0.11 | 0.07 to 0.09 | 0.11 to 0.14 |
| A package | 2.0 to 2.7 | 1.7 to 4.9 | 5.0 to 5.2 |
| The route, for 10,000 ids | | 0.35 to 0.62 | 0.9 to 1.1 |

So the noise hides any difference. After a purge of 600,000 documents, an export of one took a node from 107 to 108 MiB, where it had passed 770. A question about an id with 60,000 versions took 3.8 s, where any had run past 30 s. An export that must leave out a removed document's family reads its pages twice.

The shards' question needs version 8, so nothing can be exported or disclosed through a new node until a rolling upgrade has ended. The old routes are gone, since any client that used them would leak as ours did.
