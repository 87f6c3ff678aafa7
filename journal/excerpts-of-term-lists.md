# Excerpts of term lists and of proximities

## The problem

Every token was tested against every phrase of the filter, and the phrases were prepared again for each hit. An excerpt for `fix W/3 price`
also showed the first lone `price`, which had not made the document a hit.

## Speed

Phrases are filed once for a request, under up to four bytes of their last word's prefix. A token takes at most five look-ups, and
whatever is filed there is sifted by its [signature](patterns-in-a-matter.md) before it is tested. Leading wildcards share the empty key,
and cost a few instructions each. Not tried: remembering each distinct token's verdict, which needs memory by the text, and an automaton,
which has no place for stems and fuzzy words.

A node's CPU in ms for 50 hits of 100 KB of real text. The machine was very busy, and each is the median of two or three searches in one run.

| | before | after |
|---|---|---|
| Excerpts for 500 terms, 16 with a leading wildcard | 3,239 | 96 |
| The same, if only one of 485 terms occurs | 4,153 | 97 |
| Excerpts for 484 `W/5` | 6,276 | 76 |
| Excerpts if no term occurs, so that each text is read to its end | | 131 |
| All highlights for 500 terms | | 239 |

Whole texts still travelled to the coordinator then. [Now the shards cut the excerpts](remembered-matches.md).

Tokens are sifted by how they begin before any of that. Two bytes were too few, since 500 terms have half of all pairs of letters. With three, the excerpts of 500 terms cost 1.0 to 1.2 times those of 50,
where they had cost 2.1 to 2.3 times. That is three runs in turn, with 50 texts of 20 KB of random words, on a busy Xeon (Emerald Rapids). The earlier build had no link-time optimisation, so only the ratios compare.

## The passage

Highlights stay as they were. Beside them, `highlight/focus.rs` follows each `W/n` and `PRE/n` as chains of phrases, one for each order of
its sides, in the same pass. Keeping only the latest occurrence of each side would be simpler, but is wrong for nested ones.

The first whole occurrence that fits in an excerpt wins, or else the shortest. Words that are asked for by themselves start the reach of
16 KiB, and are shown if no occurrence is within it. Weighing an occurrence like a highlight was rejected, since that prefers the loosest.
A search without a proximity has the same excerpt as before.

`verify` recomputes excerpts, so it accepts the choice of 0.8.0 as well. Both are true parts of the text.

The left side of `NOT W/n` still counts wherever it occurs. Telling its occurrences apart needs a look ahead.
