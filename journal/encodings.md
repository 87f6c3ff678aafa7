# Encodings: the library guesses, and only one guess is believed

A load file, a text file, JSONL and a term list are all decoded in `read/text.rs`, by `chardetng` and `encoding_rs`.
Unicode and Windows-1252 are read unasked. Any other guess is a refusal that names `--encoding`.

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
| Believe it only if it reads as Windows-1252 does (chosen) | those 4 are refused | 1 garbled, in Mac Roman |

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
Mac Roman, the code pages of MS-DOS and a short text in a Central European encoding can still pass for Windows-1252, unless they have one of the five
bytes that it leaves unassigned. Those are `ü` in MS-DOS, and `ç`, `è` and `ê` on the Macintosh.

We know no sound cure for that. Such a file has no label, and its bytes are well-formed Windows-1252: `José` from a Macintosh is `JosŽ`. `chardetng` has no model of Mac Roman or of
the Western code pages of MS-DOS, so telling them apart would take a detector of our own, which would guess too. Refusing Windows-1252 until it is named would be sound, but would refuse the load files
that Windows saves every day. So this stays a known issue, with `test_text_in_mac_roman_is_not_garbled` as its test.

Mail keeps its own rules in `charset.rs`. Its parts have labels that are often wrong, a refusal would lose the message, and a doubt has a place
to go, which is `text_missing`.
