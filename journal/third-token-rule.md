# A third token rule

New collections get token rule 3, which reads a text as it looks on the page and then folds the variants of letters and digits.
A request is still parsed before its collection is known, and keeps what it needs where the rules would cut it differently.
The rule's tables are Unicode's, frozen in the repository, and a digest over every character pins its result.

## The problem

Rules 1 and 2 missed ordinary words without a sign: the Kangxi radicals that PDFs give for common characters, a word broken at a soft
hyphen, the apostrophe U+02BC, the dotless i, and Arabic letters in Persian. Scores are frozen, so the cure is a new rule.

## What it folds

| option | outcome |
|---|---|
| NFKC_Casefold of the whole text first | It cures one of the five. It makes `Acme™` into `acmetm`, and misses the radicals of U+2E80, of which only two decompose. |
| Sort keys of the first level (UTS #10) as tokens | Tokens would be unreadable in `explain`, and wildcards need letters. It also merges `カ` with `ガ`, and keeps `ı` from `i`. |
| Skeletons of UTS #39 | They are made for spoofing: `m` becomes `rn`, and `1` becomes `l`. ASCII may not change. |
| Two steps around rule 1, with a table derived from those sources | Chosen. |

`foldings.txt` has 132 radicals and strokes from Unicode 16.0, 199 Latin letters from CLDR's Latin-ASCII, the Arabic letters that
CLDR's collations for searches and for Persian make equal, and the letters of alphabets that the default collation gives the primary weights of
plainer ones. CLDR 41 and the collation table 15.0 are those that Debian packages. Letters that are newer stay as they are.

Choices that could have gone the other way:

- A soft hyphen joins only over a line end. Before a plain space it may be a real hyphen that a font has mapped wrongly, as in `pre- and`.
- The zero-width space joins, unlike in rule 1. It is a default ignorable, and the reader sees one word.
- An ordinary hyphen at a line end still separates, because ASCII is the same in all rules.
- Look-alikes of other scripts stay. Which script a mixed word is meant to be in depends on the word, and a wildcard has only part of it.

## Requests

Rule 2 only took marks out of rule 1's tokens, so validation could apply it to a parsed request. Rule 3 keeps characters that rule 1 drops, and moves the
ends of tokens.

| option | outcome |
|---|---|
| Look the collection up before parsing | A node's state may be stale, or the name dropped and made again, so each route would need a retry. |
| Respell every request, whatever the rule | It changes answers of old collections: `OʼBrien` would no longer find its own token. |
| Keep both readings until validation | Chosen. A text keeps its terms by rule 3. An expression that the rules parse differently stays `Match::Uncut`, which can't be encoded. |

ASCII takes the same loop as before, and an ASCII request is parsed once. A highlighter cuts long texts into pieces, and must not cut a broken word.
So the white space that a word is joined over is limited to 256 bytes, which bounds the look back.
