# Forms of tables: the header shows the marks

The header is the first line that names a column of ids under one of the usual separators, and that settles the separator, the quote and the
title rows at once. One splitter of our own reads DAT and CSV. A path to a text file is followed wherever only one file can be meant.

## The problem

A `.dat` had to have 0x14 and `þ`, and a `.csv` commas, so Relativity's own samples and any German spreadsheet were refused. So were empty rows
and columns. A path without a folder became the document's text, and one in another case was not found.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| Finding the separator | Try eight, and take the one under which a line has an id's column | Counting marks in a sample, as sniffers do, is a guess, and a column of mail is full of commas. |
| The splitter | Our own | We had the `csv` crate, a second parser to check its quotes, and a third for DAT. The crate takes no mark of two bytes, and no blank before a quote. A test reads what it writes. |
| Lines above the header | Left out if they have fewer cells | One that is as wide might be a record, so that asks for `--header-line`. |
| Extra empty cells | Allowed if the first row has as many | In one row alone, they are what `1,200` without quotes leaves when the last cell is empty. |
| Spark's `\"` | `--escaped-quotes`, which the error names | `"C:\",` is valid both ways, so the bytes can't decide. |
| A bare `A1.txt` | A path if the file is there, or if half of the column looks so | Always refusing would stop at a mail that ends in "see notes.txt". |
| A path from another machine | Its end, after the volume's name or if the file is named for the record | The longest end that exists can be another volume's `TEXT\0001.txt`, and so another document's words. |
| Parquet's intervals | Refused from the schema | The library panics at the first value, and a panic ends our process. |

## What the variants showed

We wrote two CSV files, one JSONL and one DAT again in 207 ways, as people and programs save them. None was misread, and none crashed.
Each refusal was of a changed value, a row of sums or units, a code fence, `1.200`, a spreadsheet's serial date, broken JSON, a DAT with text
outside its quotes, or a file without texts or rows.

Our first rule took the separator that gave the most cells. In `^id^|^text^` that is the caret, and the pipes became attributes. Now only cells
with letters count.

## Left out

Workbooks, compressed files, JSON arrays, `NaN` in JSON and Brotli are refused with the cause. A Delta table is refused, since its folder
keeps files of deleted rows.
