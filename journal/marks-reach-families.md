# A mark of privilege reaches the family

This is the design of 0.9.0. [One judge](one-judge.md) has since replaced its two routes.

An export or a package stops at a document whose relative is marked, whether or not the search finds that relative. Withholding the relative, alone or with its family, or waiving the mark, lets it go on.
The receipts of a ranking that keeps documents back are not written beside the export.

## The problem

The console and `export` judged only the hits. A search found an attachment and not its message, the message was tagged `privileged`, and the attachment left without a word, even after
"Withhold their whole families" for another mark. `disclose` knew of families, but spared whatever a search had returned.

## The rule

| option | what is wrong with it |
|---|---|
| Leave such documents out unasked | A production would lack responsive documents, and nobody would have decided that. |
| Stop at a relative's values of unknown meaning too | Nearly every family has a member with `responsive=false`. |
| Count `--where 'privileged!=true'` as a decision | It says nothing of families, and is the very search that hands an attachment over. |
| One search for the marked relatives of what is about to leave, made by each client | Built first. `export` and `disclose` shared its code, but the console had a copy in JavaScript. |
| **A route that makes that search, and judges the marks** | Chosen: `POST .../marks`. The console's export asks it about hits and relatives, and judges nothing. The commands judge the hits that they have fetched by the route's own code. Only the table's badges still read the vocabulary in JavaScript. |

A key whose filter hides the marked relative can't be stopped by it.

An export of 49,155 documents without texts took 7.3 and 6.7 s, against 5.9 and 5.4 s with no check of marks at all. One of 88 took 0.13 and 0.12 s against 0.07 and 0.08 s. These were unoptimised builds on a busy machine.

## Receipts

A ranking's receipt has its words or vector, and counts of all documents. Telling which receipts are harmless had bred special cases, so the test is now the one by which `disclose` finds exclusions: any negation.
Likewise `disclose` no longer argues from ranks and statistics that a search's words were not a purged document's. That took 100 lines, and had a hole. After a purge most packages therefore need `--accept-contents`.

## What failed

A document that was deleted with a mark and written again keeps its family withheld. Freeing the family when the id returns to it was built, and failed the test of slip sheets:
a page that says "withheld" under the old id is the same history, and freed the privileged attachments. It was taken out, since withholding too much is the lesser harm.

## Documents that are gone

`disclose` withheld the family of a message that had been deleted with its mark, or purged, but only the members that no search had returned. `export` and the console knew nothing of it, even under `--withhold-families`.
One test even demanded that such an attachment is exported and disclosed once a search finds it.

| option | verdict |
|---|---|
| Let `related` see deleted documents | It would change the answers of old receipts. |
| Copy the mark to the relatives at the delete | A delete would become a write to other shards, and earlier deletes would stay open. |
| Read the scope's history in each client, as `disclose` did | It needs an admin's key, and the console would need a copy in JavaScript. |
| **One route, `POST .../removed`, that all three ask** | Chosen. `disclose` lost its own reading of deletes. |

The rule is that a deleted document counts as if it were still there, as it last was. A move to another scope counts as a delete, as it does in a package. Each shard filters its ended versions by columns, and judges
only those that pass (`View::deleted`). The route takes no ids, so an export asks twice and not once for each page: before it reads, to leave the families out, and at its end, for deletes that came meanwhile.

A purge erases the marks, so a purged document counts as marked for the family that is named after it. That stops some exports after a purge that had nothing to do with privilege, until `--released` names it.
A purged document whose id says nothing of its family can't be traced by anything, since the purge has erased just that. `disclose` asks for `--accept-contents` then, because it shows what no search has found.
A model that tested the cure found that an export said nothing of it. It now stops under `--withhold-families`, whose promise can't be kept. A plain export goes on, or every export of a load file's matter would stop for good after any purge.
That model also found that a slip sheet frees the family if it is upserted without a delete. That stays, since a redacted version is released in just that way.

A confined key is told only of versions that it could still fetch, and one with a filter of no purge. The tests are in `tests/test_removed_relatives.py`.
