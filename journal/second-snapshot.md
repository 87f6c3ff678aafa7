# A second snapshot for paging and reruns

A request may ask to leave out the documents that have been hidden from its caller since its snapshot. The node asks the shards for those ids as of the newest snapshot, and adds them to
the search's filter. The receipt records that second snapshot and the caller's filter, so a rerun or `verify` finds the same ids again.

## The problem

An answer depended on its snapshot alone, so a snapshot that showed a document which had since been marked was [refused whole](bugs/access/bug-d2-hidden-at-old-snapshots.md). One colleague's mark on any document ended every other reviewer's
paging, and their receipts. With fifty reviewers that happens all the time.

## Options

| option | cost | verdict |
|---|---|---|
| Drop hidden hits after ranking | Short pages, and counts, facets and `related` that tell of the hidden documents | Leaks |
| A new kind of filter, which each shard evaluates against two snapshots | No extra round, but every round of a search repeats the work, each must wait for the newer snapshot, and a segment alone can't evaluate it, since later versions lie in others | Not built |
| **Collect the ids, and filter by them** | One round, which the refusal needed anyway. The ids go to every shard, so they are limited to 100,000 in the search's scope. | Chosen |

With the ids as an ordinary filter, the proof, the scans and the reference need no change. Shards whose writes since then touched none of the filter's attributes are not asked.

A second page through Python, on three nodes with 200,000 documents. These are medians of seven, with a test build on a busy AMD EPYC (Zen 5).

| documents hidden since the first page | 1 | 1,000 | 100,000 | a first page, for comparison |
|---|---|---|---|---|
| ms | 11 | 17 | 157 | 12 |

## What I got wrong at first

- **Statistics.** A receipt states how many documents hold each word. For a key with only scopes it stated all of them, since such a key sees its whole scope. With a document left out that is no longer so, and the count would have confirmed any
  guess at the words of a document that had moved to another matter. Now a word is stated only if a document that is still shown holds it.
- **The receipt's filter** named all the key's scopes, and a receipt goes to the other side. It now names only the search's. The price is that a document which has moved between two of the key's own scopes is left out too.
- **A race.** If nothing had been written since the first page, I skipped the second snapshot and let the old check run. That reads the log again, so a mark in between still refused the page. Now the empty list counts as the answer.
- **Exports relied on the refusal.** Their check for later marks can't see a mark that hides its document, and counted on the snapshot being closed. They now ask at the end whether all that they wrote is still shown, and write nothing if not.
  Their first page must not skip either. An export of an old snapshot said "1 of 1 matches" where there had been two, which the older tests caught.

## Why it is off by default

Without it an answer depends on the request and the snapshot alone, which programs rely on. So a request must ask, and the clients do so for their later pages. The command line asks only after a refusal, because a receipt with a second snapshot can be
verified only from a whole archive.

Rank fusion and `collapse` keep the refusal even on a first page. If that page left a document out and its mark were then taken off, the next page would be allowed, and would come from another ranking.
[A fingerprint](bugs/access/bug-mark-ends-paging.md) has since lifted that, and the refusal of later pages of `related` below.
A rerun has no next page, and its digest decides, so it leaves documents out in all cases. It leaves out both what its receipt did and what is hidden now.

## Exports of families, and of old snapshots

`related` at first kept the refusal on its first page too. An export of families fixes its snapshot before it reads that page, and counts with further first pages, so any mark anywhere ended it.
The argument above doesn't apply here: taking a mark off only adds documents to such a search, and moves none. So its first page may now leave documents out.

| for the later pages | verdict |
|---|---|
| Begin again at the newest snapshot | Never ends while marks come faster than an export takes |
| Replace `related` by the list of its values | The receipts would no longer prove that the families are whole |
| **After a refusal, read it all again as one first page** | Chosen. It needs one more try at most, but is limited to 100,000 documents and one answer's bytes. |

An export of an old snapshot can't ask whether a hidden document is among its matches, since the answer would tell of that document's words. So it still refuses by default, and
`--skip-hidden` accepts a result that may be short. Without `--snapshot` no flag is needed, because the export might as well have begun a moment later.
