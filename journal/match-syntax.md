# The syntax of `match`

An expression is refused whenever a character in it would be dropped although its writer may have meant something by it.
A receipt names the syntax that it was issued under, and the first syntax lives on as a frozen parser of its own.
Where plain words are expected, text that looks like an expression is run as one, and the page says so.

## The problem

The first parser gave every word to the analyzer, which drops punctuation. That is right for documents, and wrong for
searches, because other review tools give most punctuation a meaning. On 6,000 real e-mails:

| typed | meant | ran as | result |
|---|---|---|---|
| `-copyright` | without the word | `copyright` | the very documents that were to be left out |
| `infr%inge` | near spellings | the phrase "infr inge" | none |
| `"copyright w/5 law"` | proximity | the phrase "copyright w 5 law" | none |
| `"price fixing"` in the console's first box | the phrase | either word | 453 documents, where 3 hold it |

Each came with the word "Exact" and a signature. An earlier fix had refused a trailing `!` and `~`
([first use](first-use.md)). That was a list of known bad characters, and these cases show that such a list is never complete.

## What was chosen

**A list of what is allowed.** Outside quotes every character must be a letter, a digit, a mark, part of a form, or one of nine
joiners between two of those. The advice for a stray character is a table beside that rule, so a gap in it costs a
good message and never a wrong answer. The classes come from the Unicode tables that the analyzer pins.

**Old receipts.** There were three ways to keep their meaning:

| | why not |
|---|---|
| Flags in the new parser | Every later change to it could move an old receipt. |
| Rewrite the old text into the new syntax, and parse that | Added parentheses and quotes can take it past the limits on size and depth. |
| Keep the old parser, frozen | Chosen. It is about 210 lines, and shares only the tree and its limits. |

The receipt's `syntax` is signed only when it is present, so old signatures stay good, and removing it from a new receipt breaks
that one's. The console turns off *Show more* and the exports after a rerun of an old expression, since those would be new searches.

**dtSearch** shares the lexer, and replaces two rules of the grammar. Its danger is the opposite of ours: adjacent words are a
phrase there, so an operator that we don't know would silently become a word. `w/s`, `andany`, `xfirstword`, `contains`
without parentheses and their kin are refused by name. In dtSearch special characters work inside quotes too, so `"apply~ now"` is
translated, to `apply~ PRE/1 now`, although our own syntax refuses it.

**The first box.** An expression typed there could also be ranked by its words. But a ranking matches only documents that hold a
term, so `rig*` would lose all of its hits, and `a OR NOT b` some. It is therefore a listing. The API's `text` is left alone:
programs send whole passages through it.

**Stems** are compared at search time, so nothing is stored and a stemmer is one pinned crate. To avoid stemming a whole dictionary,
only tokens that begin like the stem are tried. The stemmer can change a stem's last two letters (`dying` gives `die`), so those are
left out of that prefix. A test tries about 150,000 combinations of the stemmer's own suffixes against it.

## What remains ambiguous

- `q1:2001` is a phrase, like `10:30`, even if `q1` is a text attribute. The parser can't ask the schema, because attributes can be
  added later and a receipt must keep its meaning. `q1:(2001)` works, and `explain` shows the difference.
- `a=b` is a wildcard, with a digit in the middle.
- `東*` would be "東 and then any token", because each character of that script is a token. It is refused.
