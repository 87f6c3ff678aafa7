# Encodings: an import guesses none

A load file, a text file, JSONL and a term list are all decoded in `read/text.rs`, by `encoding_rs`. An import reads only Unicode unasked.
Release 0.7.0 also believed `chardetng` if that said Windows-1252. This page tells why, and why we gave that up.

## The problem

We counted zero bytes and malformed sequences ourselves, and took whatever was not Unicode for Windows-1252. A text file in
Shift JIS became noise that no term could hit, and the import succeeded. Term lists had a second reader, which took only UTF-8.

## Options

First we tried 30 short Western strings and 19 in other encodings, all written for the purpose.

| option | Western | others |
|---|---|---|
| Only Unicode, unless a flag is given | All are refused, though Windows saves such files every day | refused |
| Believe the detector | 4 garbled: `£5`, `naïve`, `µm` and a small DAT | 2 garbled |
| The same, with the hint of a Western domain | none garbled | 5 garbled, among them Polish and Turkish |
| Believe it only if it reads as Windows-1252 does (0.7.0) | those 4 are refused | 1 garbled, in Mac Roman |

Then we took the 349 plain parts of the SpamAssassin corpus that name a charset and are not UTF-8, and saved each as a text file.
335 of them name a Western charset, and 8 are Chinese.

| step | Western, refused | Chinese, garbled |
|---|---|---|
| The rule above | 34 | 6 |
| The detector doesn't see a lone `£`, `©` or `®` | 12 | 6 |
| Six bytes in a row beyond ASCII, with four values among them, are refused | 16 | 0 |

Some of the 16 are mislabelled: we saw Thai, Chinese and UTF-8 among the refusals. One flag settles the rest.

## Wrong guesses

- We thought that the detector says Windows-1252 only when it has evidence. It is also the answer when nothing else is left, and it rules an
  encoding out at the first bad byte. Our own strings had none; real mail did.
- For the same reason UTF-8 with one bad byte is not UTF-8 to it. So a file whose first letters beyond ASCII are UTF-8 never reaches it.
- It takes the `þ` of a DAT for a Romanian letter, and `¶` for a Polish one.
- To decide a large file we first looked for its first byte beyond ASCII whenever it was opened. That read a file of plain ASCII six more times.
  The stream now passes ASCII on, and decides when it has to.

## Costs

UTF-16 without a byte order mark used to be detected. The library can't, so it is refused by its zero bytes until `--encoding` names it.

## Why the guess went

Mac Roman, the code pages of MS-DOS and short Central European texts passed for Windows-1252: `José` from a Macintosh is `JosŽ`. So did
[a Russian row past the sample](bugs/import-and-export/bug-encoding-guessed.md). No detector can cure that, so the first option won, at the price of one flag. The guess is now only a hint in the refusal.

A term list from a word processor is still read unasked, if `is_plainly_western` finds only quotes, bullets and dashes in their usual places, and single letters that
Windows-1250 spells alike. A list from MS-DOS whose only letter beyond ASCII is `ß` would still pass, as `á`.

Mail keeps its own rules in `charset.rs`. Its parts have labels that are often wrong, a refusal would lose the message, and a doubt has a place
to go, which is `text_missing`.
