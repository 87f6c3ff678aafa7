# File formats: Parquet without Arrow, and .npy without a library

Parquet is read without Arrow, which takes a third of the time to build but reads row by row. The header of a .npy file
is parsed without a library, and its rows are counted against the records before anything is sent. Exported CSV puts an
apostrophe before any text that a spreadsheet could run as a formula.

Figures are from the optimised dev profile on a 32-core machine with a load average of 60 to 110, so they are CPU
time, from one run each.

## Parquet

Every node is built from the same program, so a format that only the command line reads is paid for in every build.
An empty crate that depends on `parquet` 60, built from nothing:

| features | crates | CPU |
|---|---|---|
| `snap`, `zstd` (chosen) | 34 | 102 s |
| and `arrow` | 49 | 326 s |
| the defaults | 57 | 326 s |

Without Arrow, rows are read one at a time as trees of values, which is the price. `tideline import --check` on
768-d vectors with 150 words of text:

| file | records a CPU second |
|---|---|
| JSONL beside a .npy | 45,000 |
| JSONL with arrays of numbers | 9,000 |
| Parquet | 7,900 |

Three local nodes took 30,000 records in 3.4 s from the .npy and in 5.5 s from Parquet, of which reading was 3.8 s.
So one import of Parquet is bound by its reader. We kept it: imports of different files can run side by side, and
reading the vector column by itself would need no Arrow either. A reader on Arrow was not built, so we don't know
its speed. Files compressed with gzip, brotli or LZ4 are refused.

## .npy

The first version used `npyz`. It brought 14 crates that nothing else needs, among them a parser generator and a
stack-switching library, to read one line of header. That line is now rewritten into JSON by five replacements.

A .npy is matched to its records by position alone. With one row missing, every later document would get its
neighbour's vector, and no search would ever show it. Noticing at the end is too late, since the writes are in the
history by then. So the records are counted first, in a pass that doesn't parse them. For the same reason the
Python client refuses `vectors` with documents that have no length.

## CSV

Text that starts like a formula gets an apostrophe. So does text that starts with an apostrophe, which makes the rule
reversible. Numbers don't go through it, so `-5` stays a number. We left `score_bits` out of the tables: `3e800000`
reads as a number to a spreadsheet, and `score` is exact anyway.

We considered also defusing after each semicolon and line break, for spreadsheets that split at semicolons. That
would alter the middle of most quoted emails (`-----Original Message-----`), so it is documented instead. The rule
is tested by parsing the file; no spreadsheet was run.
