# Kinds of columns: most values decide, and the rest stop the import

A new attribute gets the kind that at least half of its values look like, even if others don't fit. The import then stops at the first
of those, before it writes anything, and names the flags that settle it. How a column is spelt is worked out for each file, and a cell that
still has two readings stops the import too.

## The problem

The proposal was the narrowest kind that fitted every value, and a keyword fits all. So one `N/A` made a column of dates a keyword, and
`date_sent>=2001-01-01` compared `12/07/2001` by its letters. One `Redact` did the same to a privilege column, and `--withhold privileged=true`
withheld nothing. A kind can't change later, so the fallback was both silent and final.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| A column that nearly fits | Stop | Dropping the odd cell would unmark a document. A warning scrolls past. |
| How nearly | Half; one value in a column named for privilege or an event | 90% misses every small file: two of three is the usual first volume. |
| Who reports the cell | The reader, as for an existing attribute | A second set of messages in the profile would say the same in other words. |
| With `--rejects` | Still stop, if the import chose the kind | A column of codes of which half are digits would lose half of its documents. |
| Day or month first | What the column shows, in that file | We used to refuse always, fearing a later volume whose days are all under 13. That volume is now simply refused. Other columns are no evidence, since vendors merge sources. |
| Years of two digits | `--years-from` | A fixed pivot misdates old contracts or birth dates, unseen. |
| `1,200` | The column decides, or a comma between the fields | Always refusing fails on Excel's most common output. `1.200` gets no such benefit, since `%.3f` writes it. |
| Fractions | Refused until `--kind` or `--ignore` | As keywords they answer a range wrongly. A kind for them is the real cure, and is not built. |
| Strings in JSONL and Parquet | Cells like any other | They used to be trusted as typed, but `dtype=str` and Polars' times are ordinary. The API's own form and our Parquet stay exact, so that salvage and exports come back as they were. |
| Placeholders in keywords | They stay, except in a family or among addresses | `NA` is a country. But `N/A` as a family joins every loose document. |
| `Name <address>` | The address, and the whole cell in `NAME_as_written` | The address alone loses the names, which a load file's text may lack. Both in one list spoil facets, and don't fit a single sender. |
| Parsing addresses | Look for the addresses, and leave the rest | The grammar of mail cuts `Roe, Bob <b@x>` in two, and knows no `[mailto:…]`. |
| Parsing dates | Our own tokens, with `jiff` for the calendar and zones | We need to learn which orders a cell allows, and that it is a date although we can't read it. A parser that returns one date says neither. |
| Backslashes in lists | Plain, and exports quote instead | No review tool knows our escapes, so they spoiled folders in both directions. A cell that could be an old export is refused. |

## What it costs

The profile reads each record's attributes, and skips text files and vectors. These are CPU seconds for it alone, three runs in turn with the
proposal of 0.6.0, on a busy AMD EPYC (Zen 5). 0.6.0 is a release build, and the new one a development build with this crate at level 3.
A record has 10 attributes, with up to 7 named addresses.

| file | 0.6.0 | now |
|---|---|---|
| DAT, 100,000 records, 163 MB | 0.76, 0.65, 0.67 | 0.88, 0.97, 0.93 |
| CSV, the same | 0.97, 0.92, 1.00 | 0.73, 0.93, 1.08 |
| JSONL, the same | 0.37, 0.36, 0.33 | 0.82, 0.86, 0.90 |
| Parquet, the same | 0.86, 0.70, 0.69 | 1.48, 1.42, 1.17 |
| JSONL, 10,000 records with 768 dimensions | 0.37, 0.38, 0.43 | 0.23, 0.26, 0.23 |
| DAT, 30,000 text files | 0.95, 0.63, 0.68 | 0.32, 0.27, 0.25 |

The whole import of that DAT took 4.1 to 4.4 s of the command's CPU in 0.6.0, and takes 7.5 to 8.1 s now. The profile is an eighth of that. Most of the
rest is that every record is now read twice more, to check it and to send it, with its addresses and times. No function has over 7% of the samples.
The reading is on one thread, so that is where to look next.

By callers, the two readings take 60% of the samples, the profile 13%, and addresses about 20% in all. We then stopped copying each record into its request, and searching for
an address in text without an `@`. Together those took a DAT of 60,000 records and 92 MB from 4.6, 5.1 and 5.4 s to 4.6, 4.8 and 5.1 s, in turn on a busy machine.
The worst cause, the second reading, stays. To save it, the checked records would have to be kept in memory, which has no bound, or on disk, which leaves a copy of the evidence.

## Wrong guesses

- We meant to put bare addresses in lower case everywhere. A test showed that our own Parquet export then came back changed.
- Rewriting every address of real mail changed 44 attributes in 6,244 documents, some for the worse. A bare address is now left as the library read it.
- We first asked that half of a column's cells be addresses. An `Author` column is mostly bare names, so now only cells with an `@` count.
