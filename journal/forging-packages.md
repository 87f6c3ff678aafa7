# Trying to forge packages, exports and archives

An export is now checked against the hits of its receipts, because a node signs a list of any documents. A package withholds whatever its receipts' filters exclude,
because it would otherwise hand over what the export kept back. A retired key's root counts only as far as a key in use has signed too.

## How it was tested

A model that had written none of the code read it, and then attacked real clusters as a producing party, an opposing expert and an operator.

| attempt | result |
|---|---|
| 355 edits of single values in `package.json`, and 150 flipped bits in the records | Every flip failed. The edits that passed remove or repeat a whole receipt, drop the seal (exit code 3), or change a value on which no verdict depends. |
| 48 kinds of damage to an archive, plain and encrypted, against `verify`, `check-archive` and `restore` | All were named, except that `verify` passed bytes appended to a file of bodies. |
| Random histories from three writers, with moves, patches, loads, purges, a killed or wiped node, a rotation, a split, killed backups and a restore. Some began under 0.6.0 | Every package and archive verified, and no package had another matter's words. But `disclose` failed when a split ended meanwhile. It now begins again. |
| Restores killed three times, with a node killed too. Every shard lost, and restored alone after a split or a purge, and once from a fork's archive first | The same documents came back, and nothing was served before that. |

The hash chains held. What broke was around them, where one command's output is another's input.

## A base that lacked most of its scope

The random histories had 120 ids, and missed the worst bug. A matter of 20,000 documents showed it at once. A shard gives a scope's history in pages of 2,048 ids, and took that many
*rows* from each segment. With one replaced document those are 2,047 ids, and a short page was taken for the last.

The bases of an older collection and `disclose` read the same pages. So both could lack the same documents, and the package then gave the receipt's root. Only the statistics
of a text search gave it away. Had it been released, the wrong base would have stayed in every later root. A test of paging needs more than one page, and duplicates within it.

## An export that lacks a hit

Export twice, once without the awkward document. Hand over the rows and the signed list of one, and the receipts and the package of the other. Each verified with exit code 0.

| option | why or why not |
|---|---|
| Compare the number of rows with the receipts | It misses a hit that is swapped for a harmless document. |
| Compute each receipt's digest from the rows | The digest covers the sort values, and an export may omit those. |
| Have the node sign a list only for a receipt | It would run every search twice. |
| **`verify PACKAGE --export FILE`** | The verifier has just computed the hits, so it only compares ids. It also checks that each page begins where the last one ended. |

A producer can still leave out the last pages, as `--limit` does. So the verdict says how many of the matches the export has.

## A package with what the export withheld

After `export --withhold custodian=counsel`, the guide's next command put all of counsel's documents into the package. Marks of privilege were recognized, but no other reason to withhold.

A line among the things to accept would not have helped: nearly every package needs `--accept`, so people will always give it. The receipt has the condition, as a `not` at the top of its filter,
so that is now withheld by default. A plain `--where a!=b` looks the same, and is withheld too. That costs a weaker verdict, which the summary explains and `--include-excluded` undoes.
A leak could not be undone.

`export --like ID` puts that document's vector into the receipt, even if it is privileged or of another matter. It is signed, so it can only be listed among the things to accept.

## Records under a stolen key

A retired key is valid up to a snapshot, but a root has its own `as_of`, which nothing bounded. So its thief could sign an old snapshot with a root that covers invented later writes,
as the seal or as one more receipt, and the exit code was 0.

## The list of signers

After a rotation or a restore it had an unsalted digest of each attribute's name and type. Those are now [masked](masked-chains.md).
