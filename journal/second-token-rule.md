# A token rule that folds accents

The second token rule is the first, followed by taking marks out of each token. A request is still parsed by the first rule, and folded when it is validated against
its collection. A receipt names the rule in `scoring`, and a seal in its settings.

## The problem

`jose munoz` found no "José Muñoz", and an Arabic or Hebrew word with vowel marks or a tatweel was another token than the plain one. dtSearch ignores accents by default, so agreed terms
missed documents without any sign. [The first rule](analyzer.md) kept accents because "a wildcard can ignore one". That needs the searcher to know every spelling beforehand. Its tokens can't change, since scores must rerun.

## Where to fold

| option | what is wrong with it |
|---|---|
| Expand each query word to its accented forms | `df` and so every score would differ by spelling, and each word would scan the dictionary. |
| Index both forms at one position | Lengths, phrases and the format of postings would all change. |
| Give the parsers the rule | A request is parsed before its collection is looked up, and clients spell out parsed queries without knowing it. |
| **Fold the first rule's tokens** | Chosen. It is idempotent, so it fits into validation, and byte ranges for highlights stay as they are. |

A token of only tatweels folds to nothing. It is dropped from texts and phrases alike, and a pattern that is left without a letter is refused. A report shows its expression
as folded, because patterns that become equal share one expansion, and their order changes.

## What is folded

Dropping every combining mark would merge `й` with `и` and `ガ` with `カ`, and take the vowels out of Hindi and Thai. So accents go only from Latin and Greek letters. Hamza and madda make other letters, and stay.
`ø`, `đ`, `ħ` and `ł` have no decomposition, but without them `walesa` would miss Wałęsa. `æ`, `ð`, `þ` and `ı` are letters of their own.

`like` is unchanged. The contract says that it folds case, and keys' filters use it: one that is shared by two collections must hide the same documents in both.

## The default, and `PUT`

In stored data an absent rule is the first. In a `PUT` it means either, so the route looks for an existing collection before it takes the cluster's default. While a node lacks version 5 that default is the first rule,
so that creating a collection goes on working during an upgrade.

## A wrong guess: a new field in receipts

Receipts first got a field `token_rule`. When the old and new commands were timed against one node, the 0.6.0 command failed on a plain search, and receipts refuse unknown fields. `scoring` was already there, and signed.
With `scoring` 2 the old command searches and exports, and its check of a receipt takes it for one from a later version.

## Speed

CPU nanoseconds for each token, as the median of five rounds in turn, on a busy machine (AMD EPYC, Zen 5). The ASCII text is this journal, and the others are the translations of Debian's programs.
Rounds of unchanged code differed by up to 1.7 times outside ASCII, and by up to 14% within it.

| text | 0.6.0 | rule 1 | rule 2 | first try: 0.6.0, then rule 2 |
|---|---|---|---|---|
| ASCII | 17.3 | 17.0 | 17.1 | 15.8, 15.5 |
| French | 48 | 47 | 62 | 48, 98 |
| Vietnamese | 112 | 112 | 104 | 100, 258 |
| Greek | 177 | 176 | 242 | 193, 633 |
| Russian | 194 | 166 | 156 | 140, 147 |
| Arabic | 123 | 120 | 157 | 162, 190 |
| Hebrew | 73 | 72 | 75 | 72, 76 |

ASCII never reaches the rule's test. The first try decomposed and recomposed every token that had an accent, which in Greek is nearly every word. Now each letter's plain form is cached beside its class, and only a token with
a separate mark or a tatweel goes the long way. The golden digest was taken before that change, and did not move.
