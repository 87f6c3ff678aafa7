# What a key or a production must not show

**Invariant.** Nothing that a confined key gets, or that an export hands over, depends on a document that is hidden or withheld, beyond what the manual lists.

## Attempts

1. Guards looked at the hits alone, and at booleans alone. [An export now stops at any mark](../../safe-exports.md), and [a mark reaches its family](../../marks-reach-families.md).
2. [Old snapshots](../access/bug-d2-hidden-at-old-snapshots.md) showed a key what had been hidden from it since, and so did [versions in between](../access/bug-d-hidden-version-in-between.md).
3. Hash chains and digests confirmed guesses. Chains are [masked](../../masked-chains.md), and new versions are [salted](../access/leaks-that-were-weighed.md).
4. Scores told how many hidden documents hold a word. A key with a filter is scored by [what it sees](../../statistics-of-the-visible.md).
5. Two grants could be chained by a tag. [The second step is refused](../../self-admission.md), and an admin declares [a hand-over](../access/bug-own-tag-keeps-a-document-readable.md).
6. Three clients assembled a verdict from two partial lists, and took filters for consent. [One route](../../one-judge.md) now decides, and a brute force checks it.

## Open

No such leak is known. Timing is not defended, and old digests can't be salted.
