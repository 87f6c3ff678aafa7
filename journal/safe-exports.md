# What an export may hand over unasked

An export stops at any document that is marked as privileged, whatever the type or spelling of the mark. Its file has only
the attributes that are known to describe the document, unless others are named. The command line and the console read the words
for both from one file.

## The problem

A trial with Enron's mail ran `export --where responsive=true --families family -o P.dat`. It exited with 0, and the file had 61 privileged
documents and the tag `hot-damaging`. The guard of [productions](productions.md) looked only at relatives, and only at booleans. A column of
ones and zeros is an integer, and one `Redact` among `Yes` and `No` made a keyword, so neither was seen. The console had the second hole too,
and it ticked every keyword and text, such as `assessment` or `notes`.

## What counts as a mark

| option | what is wrong with it |
|---|---|
| A list of values that mean yes | `Redact`, `AC`, `Partial` and `-1` are not on it, and the next one won't be. |
| An attribute declared as the privilege field | It is the sound way, but no existing collection has declared one. |
| **Any value but a known no** | Chosen. An unknown value costs one flag, and never a leak. |

A tag that mentions privilege counts too, since typing `privileged` into `tags` is the quickest way to mark one in the console. "Not privileged"
is taken out of a value before it is tested. Subjects and file names are not searched, because every lawyer's mail says "Privileged & Confidential".

The price is false alarms, such as `privilege_reviewer=ann`. With only `--include-privileged` to get past one, users would switch off the whole guard. So
`--not-privileged` names the harmless attribute or value. `--where privileged=true` counts as an answer too, which keeps privilege logs working.

Redaction counts as privilege does, since a document that is to be redacted must not leave whole. A denial clears only what it denies: "PII but not privileged" in a column `Redact` is a mark,
and so is "Advice (not redacted)" in `Privilege`. Dates were exempt at first, for the sake of `privilege_review_date`. But `privilege_asserted` is a date too, and an unknown value must cost a flag and not a leak.

## Where the check runs

Counting the marked matches before the export was the first plan. A filter can't say "a list with any value but no", and a count covers more than a
`--limit`, a sample or a fusion exports. So the command tests the attributes of the hits that it has fetched, and deletes its draft. A refusal comes
only after all pages, and names every mark. The look for later marks fetches a superset by filter, and applies the same test.

## Which attributes

The console's rule left out lists and booleans. Extending it by names that look like coding fails in the wrong direction, since the next firm calls
its column `assessment`. So the list is of what may go: names made only of words such as `date`, `sent` and `bates`. A column that is wrongly left out is named in
the summary, and can be sent later. JSONL and Parquet kept everything at first, because they move data between collections. But the guide also
recommends them for evidence, so they now have the same default. Likewise the console only warned of marked documents at first. It now stops, unless the user has ticked a box beside that warning.

The words can be joined in two ways (`begin`, `beg` `in`), which makes a browser's matching exponential. Names come from the other side's load files, so only those of up to 64 bytes are tested.

## Cost

190,000 of 200,000 documents as JSONL, with `--withhold`; wall seconds, old and new command in turn on one node, on a busy machine (AMD EPYC, Zen 5). The new
command and the node were development builds, and the old command a release build.

| | runs |
|---|---|
| 0.6.0 | 2.23, 2.27, 2.19; later 2.50, 2.17, 2.13 |
| With the guard | 2.59, 2.89, 2.69 |
| The same, with no look for later marks if nothing has been written since | 2.55, 2.34, 2.29 |

## What it misses

A mark in other words, such as `tags=legal`, or in free text. The first vocabulary missed more. A later trial of 50 columns got past it with `ACP`, `Withhold`, `Atty-Client`
and `doc_type=Privileged`. And "No; Privileged: Yes" was read as a denial, so `no` now denies only at the start of a value.
