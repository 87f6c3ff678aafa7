# Imports that resume, and exports that are never short

An import keys each batch by the run and by a hash of all records so far, so it can resume after a crash or a mended
record without writing anything twice. An export takes the exact count with its first page, and fails unless it ends
with that many hits. Both rules came from working through failures, each of which is now a test.

These were settled by working through failures, each of which is now a test. Only the chosen designs were built.

## What identifies a batch

Upserts can't double a document, but a repeated write doubles history, and can undo a later one.

| key | fails when |
|---|---|
| none | A write that was under way at a crash is made twice. |
| a hash of the batch | Import a file, delete a document, import it again within a day: the second import "succeeds" and does nothing. |
| a run's id and the batch's number | The user mends a record and resumes: the same key with another body is a `conflict`. |
| a run's id and a hash of all records so far | Chosen. |

The same running hash tells whether the skipped records are still the ones that were sent. A byte offset would
resume faster, and a file's size and time would be cheaper to check, but the commonest reason to resume is that one
bad line was mended, which changes both. Skipping costs what reading does: see [file formats](file-formats.md).

A progress file can outlive its collection. Resuming into a new one of the same name would leave out the first part
without a word. So the file names one document and a snapshot, and resuming first reads that document.

Four writes are in flight, and they commit in any order. A batch that shares an id with one of them waits, so the
last record with an id counts.

## Paging

The API's rule, "until a page has fewer than `k` hits", trusts every page. The export and the Python iterator
instead take the exact count with the first page, and fail unless they end with that many.

RRF refuses a `k` above its window. Widening the window to fit the page would be the obvious mend, and wrong: the
window is part of the ranking. The page shrinks instead. A fused ranking has up to twice the window's hits (1,857
for a window of 1,000 in one trial), so stopping after one full page would be short too.

## Unique hits

Listing each term's ids and comparing them in the client takes one pass for each term, but moves every hit and
leaves the client's arithmetic unsigned. Asking for the count of `term AND NOT (the others)` evaluates every term
for every term, but moves nothing, and each figure has a receipt that the other side can rerun. We chose the second.
100 proximity terms with wildcards over 30,000 documents took 6 s on a very busy machine. That grows with the square
of the list, and will want an operator of its own for lists of many hundreds.

## Retries

A write that went unanswered and was then refused for another reason may still have taken effect. The Python client
raises `OutcomeUnknown` for it, with the key, and not the last refusal.

Two mistakes showed only when the runbook was walked through. With two of three nodes dead, the error was the last
dead node's "connection refused", which hid the live one's `no_quorum`; a node's reason now wins. And commands that
must not be repeated, such as `key revoke`, used only the first URL, even when it was dead; they now take the first
that listens.
