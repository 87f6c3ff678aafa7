# The term report and `explain`

Each shard evaluates all terms once, and sends its counts, its families, and the families that each term hits. The coordinator joins the
families by their keys, and divides them by hash into several rounds if there are too many for one. `explain` has no protocol of its own:
it counts tokens as facets count values.

## The problem

The report was a loop in the command line, with two searches for each term. The one for unique hits held every other term, so 500 terms meant
250,000 evaluations of a term, and 1,002 receipts. It had no families, and neither the console nor Python could use it.

Families make it hard. Ids are hashed to shards, so a message and its attachments lie on different ones, and no shard can count a term's hits
with families alone.

## Options

Only the last was built. The figures for the others are arithmetic.

| option | why not |
|---|---|
| A `related` search for each term | 500 times two rounds, each evaluating the term again, and each sending that term's families to every shard. |
| Send a bit for each term with each family | 63 bytes a family for 500 terms, where the hits themselves come to about 8 for each document. |
| Page through the families by key | The terms would be evaluated for each page, even in the usual case that fits one round. |
| Keep a shard's answer on its node, and fetch it in pages | State between rounds, which must survive a change of replica, or be bounded and expired. |
| Families once, and a list of gaps for each term; divide by hash if too long | Chosen. |

No family is in two partitions, so each partition is a complete small report, and the figures add up. A shard that would send more than its part
of 128 MB says how many pieces it wants instead. It usually knows that from its table of families, before it has evaluated any term. One frame is
kept to 16 MB, because it shares a link with searches, and a node that is silent behind it looks dead.

Unique hits need no term's hits to be kept. A segment has two bitsets, for hit and hit again, and the first term that hit each document. So memory
grows with the documents and not with documents times terms, and the terms can run in any order on any threads. That memory is reserved in the node's
account, since nothing else bounds how many reports run at once.

A relative counts even if it fails the report's filter, because it would be produced. A key's filter must not be so lenient, so a request has a second
filter, `within`, and the key's goes into both. A rerun checks both.

One receipt covers the whole answer, including how each term was read. That freezes how expressions are spelled, which seemed right: the translation is
what the parties agreed on.

## Measured

`benchmarks/review.py --cores ... explain terms`: a million made-up e-mails of 40 words in 500,000 families and 4 shards, on 8 cores of a quiet AMD EPYC.
The 500 terms are words, wildcards, phrases, `W/5` and `AND` in equal parts, and hit 7 to 9 million times. Each term's three figures are checked against
NumPy. The target was 10 s. Each cell has the range of three runs, each with new terms.

| | median wait | worst wait | CPU |
|---|---|---|---|
| 500 terms with families | 0.58 to 0.63 s | 0.65 s | 1.2 to 1.3 s |
| the same, split by 300 custodians | 1.03 to 1.09 s | 1.14 s | 1.9 to 2.0 s |
| `explain`, a wildcard of 111 words | 1.3 to 1.6 ms | 15 ms | 1.3 to 1.6 ms |
| `explain`, a wildcard of 11,111 words | 26 to 31 ms | 48 ms | 77 to 89 ms |

Those texts are short. So it was also tried once, on a busy machine and without families, on 860,000 real texts of about 230 words (the corpus of
`benchmarks/real_text.py`, repeated). A list of 500 terms of all forms took 0.6 s, and 2 s of CPU. By form, in ms of CPU for each term:

| word, prefix, phrase, stem, `AND` | fuzzy | two wildcards within 10 | leading wildcard | `===-====` and the like |
|---|---|---|---|---|
| 1 to 1.5 | 2 | 4 | 77 | 117 |

The last two read each segment's whole dictionary, since they begin with no letter. 500 of those alone would take over 10 s.

## Wrong guesses

- `explain` was first designed with the report's partitions, over tokens. That would have sent every shard's whole vocabulary for `*e*`. The facets'
  protocol already finds an exact top 1,000 while shards withhold the rest, so it only needed a second source of keys.
- Evaluating the terms was expected to be nearly all of the time, and so only that runs on several threads. The report uses about two of its eight
  cores on average, which suggests that the tables and the join, which is one thread, take much of the wait. That was not profiled, as the target is far off.

## The figures of release 0.7.0

`benchmarks/review.py terms` ran a release build of `a9a3e30a` three times on an AMD EPYC (Zen 3, no AVX-512), with other benchmarks on other cores. The node had eight cores.
Each run drew 500 new terms, which hit 8.0, 7.1 and 5.7 million times. Its checks of the counts passed.

| ms | median wait | worst wait | CPU |
|---|---|---|---|
| With families | 704, 623, 564 | 753, 712, 874 | 1,367, 1,338, 1,270 |
| The same, by 300 custodians | 1,100, 998, 1,194 | 1,175, 1,009, 1,327 | 1,760, 1,687, 1,925 |
