# Tokens that never move

Text is split into tokens by rules and Unicode tables that are pinned to one version, and a test hashes the result for
every code point. Chinese, Japanese and Korean get one token for each character, and accents are kept. A token that
changed would change scores, and an answer must be reproducible years later.

A token decides `df`, `tf` and a length, so one changed token moves scores all over a collection.
An answer must be reproducible years later, by a later build.

## Where the Unicode data comes from

`char::is_alphanumeric` and `to_lowercase` follow the compiler's Unicode version, so they were out.
Generating our own tables would have meant writing normalisation by hand. We use four small crates,
each pinned with `=` to its Unicode 16.0 release. A pin can be edited, so a golden test also hashes
the tokens and byte ranges of every code point in four contexts.

## The rule

These were decided by argument, not measured on real review sets.

- **One token for each CJK character**, not bigrams. Positions stay one to a character, so phrases
  and W/n need no special case, and a phrase finds any substring. Ranking by single characters is
  cruder than by bigrams. Dictionary segmentation would be one more thing to freeze, and loses recall
  where it guesses wrong. Hangul and the unspaced scripts of South-East Asia get the same treatment.
- **Classify, then normalise.** NFKC first would turn `Acme™` into `acmetm` and a footnoted
  `contract²` into `contract2`, and a search for either word would miss the document.
- **Accents stay.** A wildcard can ignore one, but a stripped accent can't be asked for again.

Clients send a parsed query on as its tokens, which are then analyzed again. That is only safe if a
token analyzes to itself, so a test checks it for every code point in five contexts.

## Speed

One thread on a busy machine, best of 7. Timings of unchanged code differed by up to 1.9 times between
the two runs, so compare within a column.

| ns a token | run 1 | run 2 |
|---|---|---|
| Synthetic ASCII: split, and a lowercased copy of each token (4422790) | 46 | 29 |
| Synthetic ASCII: a byte table, borrowing tokens that are already lower case | 14 | 12 |
| Sample emails: split and copy | 49 | 27 |
| Sample emails: byte table | 28 | 15 |
| Russian: the crates' look-ups for each character (4d4cb19) | 2,099 | |
| Russian: facts kept for each page of 128 characters | | 142 |
| Japanese: look-ups for each character | 557 | |
| Japanese: facts kept | | 23 |

The wrong guess was that the Unicode path could be slow because it is rare. It is not rare in a
Russian matter: 200 words took 420 µs, and the target for loading a whole document is 250 µs. Each
character went through five chained iterators and several binary searches. Its class and folding are
now worked out once, when its page is first met. The golden digest was taken before that change and
did not move.

ASCII costs about 3 µs a document, 1% of that target, so we did not try SIMD.

## Match expressions

`price fixing` without quotes or an operator is refused. Guessing AND, OR or a phrase would give a
plausible result for the wrong question; it also catches a lower-case `and` or `not`, which would
otherwise be searched for as a word. The parser bounds its own recursion, and also the length of a
`W/n` chain: that is a loop in the parser but builds a tree as deep as the chain is long, which
could overflow the stack just by being dropped.

## The score bits

The golden score bits were produced by an independent NumPy implementation of the formulas, not by
this code. Once, the reference was also compared with it on 1,000 searches of the default mix, over
3,000 plain and 3,000 hard documents of 100 dimensions: all 36,048 hits and all counts were equal.
