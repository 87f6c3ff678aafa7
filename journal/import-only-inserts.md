# An import only inserts

`import` and Python's `upload` send each batch to the node's `/load`, which skips every id that it has or had. So a record may
be sent any number of times, and an import no longer needs to know what an earlier run wrote. Both clients look through their
input for repeated ids before they write, so that no write of an import has to replace another.

## The problem

An import was a stream of plain upserts, and an upsert removes a document's tags. A trial as a review firm loaded the same
records twice, and a key that was barred from privileged documents then read one. Three of the README's known issues had the
same cause.

Each earlier cure had tried to work out, from outside, whether a write had happened. The importer kept a list of unsettled
writes, probed their idempotency keys with a dummy delete, compared texts to guess who had written them, kept a witness
document and a hash chain to recognise its collection, looked 1,000 records ahead for rivals, and held a lock. That was 2,228
lines, and it could not be made right: a rival could always write between the look and the write.

## Repeated ids

Of two records with one id, the later has always been kept. With insert-only writes the earlier would win, if they lie in
different batches.

| option | why not |
|---|---|
| The first wins, and the later is named as different | It breaks a documented rule, and the result would depend on the batch size. |
| The later replaces a document that equals an earlier record | It needs no memory of who wrote what. But it overwrites without the flag, and a record with `privileged=false` would take back a mark that was made in between. |
| The later is written if the document is unchanged since this run inserted it | It loses nothing. But a resumed run doesn't know what the last one inserted, so an honest resume would fail. |
| Read once, and spool the records to a file | It needs as much disk as the input, and leaves a copy of privileged text wherever temporary files go. |
| **Read the input twice, and send only each id's last record** | Chosen. |

Reading twice also means that a bad record stops the import before anything is written, and before `--create` fixes any
attribute's kind. The second reading checks each id against the first, so a file that changes in between fails the import.

Python does the same for lists, DataFrames and Arrow tables, by their ids alone. It can't for an iterator, and uses the third
option there. It tests for `Sequence` and not for a length: a progress bar around a generator has a length, and looking through
it would leave nothing to upload.

## Progress

The file holds the collection's uid, an offset and a hash of the input. The plan was to have only the first two. But an offset
into a file that has gained a line at its top passes over a record that was never sent, and nothing would say so. On any
mismatch the import starts from the beginning, which is now harmless. For the same reason it needs no lock and no sync.

The uid was not enough either. A second reading of the deleted tests found one that nothing replaced: a forced recovery keeps the uid and may lose
acknowledged writes, as does a copy of a whole cluster. A resume then passed over the lost records and reported success. So the file also holds
the collection's hash chain at a snapshot that has all records before the offset, and a resume that finds another chain there, or none, starts from the beginning.

| where the chain comes from | verdict |
|---|---|
| Once in a run, as in 0.6.0 | It covers only the first batch, and needed a sample document for the rest. |
| In each load's answer | No extra request, but the check needs a search anyway, and a load that writes nothing has no chain at hand. |
| **A search that matches nothing, after each batch** | Chosen. It runs in the batch's own task, and needs no change to the server. A key that can't search sends everything again, which only costs time. |

It is not free. Importing 50,000 documents of 60 words into one node took 1.00, 1.03 and 1.22 s without it, and 1.13, 1.25 and 1.29 s with it. The node's CPU time was
2.37, 2.41 and 2.80 s against 2.55, 2.88 and 2.98 s (in turn, debug builds, on a busy AMD EPYC, Zen 5). Asking once a second would remove most of that, and is not built.

The offset stops at the first record that is named as different. Otherwise a resumed run would report success.

The first version refused a progress file that it couldn't parse. The first trial after an old release's failed import ran into
that, for no gain. A file whose name ends in `.progress` is now overwritten.

## What is left for mail

An id can't protect content that is in the collection under another id. `mail.rs` keeps these rules, each asked with a dry run:

- Two custodians' folders can give one id, so known mail still needs `--repeat` or a custodian.
- A file that was one document may now be read as a mailbox. We had taken that for a legacy of 0.2, but today's reader does it
  too, when a file with one message and a dot in its name gains a second.
- An earlier release may have numbered a family's attachments otherwise. `--replace` would then put one attachment's text
  under another's privilege mark, so such a family is set aside.

One guess stays. If such a mailbox has changed and the collection has had a purge, nothing can tell whether the purge was of that
mailbox. Its messages then need `--bring-back purged`. Dropping the rule would save ten lines, and could undo a clawback.

## What it costs

Seconds of CPU for the client and the node, as the range of three alternating runs. Both programs are test builds, of the commits
just before and after this change. The machine (AMD EPYC, Zen 5) was busy with other builds. The 30,000 records have 150 words
and 384 dimensions, and the mail is the tutorial's 6,244 documents.

| load | | client, before | client, after | node, before | node, after |
|---|---|---|---|---|---|
| 200 records of JSONL | first | 0.03 | 0.03 to 0.05 | 0.03 to 0.04 | 0.03 to 0.05 |
| 30,000, JSONL and `.npy` | first | 1.0 to 1.1 | 1.0 to 1.1 | 2.3 to 2.6 | 2.8 to 3.0 |
| | second | 0.9 to 1.0 | 1.0 to 1.1 | 2.4 to 2.5 | 1.2 to 1.3 |
| 30,000, Parquet | first | 2.5 to 2.6 | 3.8 to 3.9 | 2.3 to 2.5 | 2.6 to 2.8 |
| | second | 2.6 to 2.7 | 3.4 to 3.9 | 2.5 to 2.8 | 1.2 to 1.3 |
| mail | first | 3.1 to 3.8 | 3.5 to 4.9 | 3.8 to 4.7 | 1.4 to 1.7 |
| | second | 3.3 to 3.5 | 3.8 to 4.4 | 5.5 to 5.9 | 0.9 to 1.3 |
| 30,000, `upload` with NumPy | first | 2.2 | 2.0 to 2.6 | 4.2 to 4.4 | 2.6 to 3.7 |
| | second | 2.3 to 2.4 | 2.1 to 2.5 | 2.7 to 2.9 | 1.2 to 1.6 |

All loads of a run went to one node, so its figures include merges that the load before had caused. Mail was given `--repeat`
both times, for which the old importer fetched every document singly.

Parquet is the worst case: its vectors are read value by value, and now twice. Its first load took 3.7 to 4.0 s, against 2.5 to 2.8.
The first reading could leave vectors out, but a bad vector would then be found only after other records are written. The cure is
to read Parquet by columns.

## How it is tested

`test_no_tag_is_lost_and_nothing_comes_back` kills an import twelve times at random, beside a rival `upload`, a tagger and a purger,
with and without `--replace`. Every acknowledged tag must be there at the end, and no removed document.

The tutorial's mail was also imported by 0.6.0, tagged, and imported again by this program. It made no copy, and named 44 documents
whose addresses are now read otherwise. `--replace` mended those, and all 5,387 marks stayed.

## The cost in release builds

On a quiet AMD EPYC (Zen 5), `c7f73982` and `01af6968` in turn imported a DAT of 100,000 records of 250 words into one node, with `--create`. The command took 3.1, 3.4 and 2.8 s before, and 4.9, 5.1 and 4.8 s after.
Its own CPU rose only from about 3.5 s to 3.9, and the node's not at all. The rest is waiting: the node is idle while the input is checked. Checking on several cores is the next thing to try.
