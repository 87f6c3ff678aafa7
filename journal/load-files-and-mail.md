# Load files and mail

`import` reads Concordance DAT, CSV and mail itself, and proposes a schema from every record, not from a sample.
Where a value has two plausible readings it refuses and names the option that settles it. Every record is either
imported or set aside with a reason, and the totals say so.

## The problem

A firm's documents arrive as load files and mailboxes. To try Tideline on real mail, one first had to write a program that
turned it into JSONL, and to work out a schema by hand.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| Parsing mail | `mail-parser` 0.11, the newest that our Rust builds | Our own MIME parser would be wrong on real mail for years. |
| Parsing DAT | Forty lines of our own, after `encoding_rs` | The `csv` crate needs a quote of one byte, and `þ` has two in UTF-8. |
| A message's id | A hash of its bytes, its place and the values of `--set` | `Message-ID` is missing or repeated in real mail, and would merge two custodians' copies unseen. A file name and a number would collide for two mailboxes both called `inbox.mbox`. |
| Headers in the text | Yes, as review tools extract it | Otherwise a term that is only in a subject would hit nothing, unless every term were written twice. |
| `03/04/2001` | Refused until `--dates` says which | Guessing from a column's other values works until the next volume, whose days all happen to be under 13. |
| The proposal | From all records, in a pass of its own | With a sample, the one ZIP code with a leading zero stops the import an hour in, when the kind can no longer change. |
| Bad bytes in UTF-8 | That record is bad | The decoder's default puts U+FFFD in their place, silently. |
| Paths of text files | Only `.txt` files within the volume | A load file comes from the other side, and could name any file that the importer may read. |

## What we found

- The mailbox reader of `mail-parser` drops whatever comes before the first `From ` line, without a word. We check the first bytes ourselves.
- The Parquet library gives a timestamp in nanoseconds, which was long pandas's default, as a plain integer. We read each column's logical type.
- pandas makes floats of a column of integers that has a null. A whole float below 2^53 now counts as an integer.
- The SpamAssassin corpus of 6,046 real messages became 6,296 documents, with no bad record, in under a second. 175 attachments have no text that we can read.
  65 messages have no date that can be read; nearly all of them give the year as `0102`.
- **Our first version lost text, silently.** `mail-parser` takes three bytes for a date's zone, so after `UT` or `Z` it ate the end of the line. The next header was lost,
  or the body's first paragraph. Our own test messages all had `-0500`; someone who compared real mail with its documents found it. Dates are now cut out as plain text, and read apart.

## Left out

No text is extracted from PDFs or office files: doing that well is a product of its own, so such documents are marked `text_missing`.
Threads come from each message's own headers, since import streams and keeps no graph of replies. PST files are not read.
