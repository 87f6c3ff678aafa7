# Passages

A document's passages are hidden below the scan, inside the block of codes. A sweep shows each document once, with bounds on its best passage, and
an exact score reads all its rows. So no shortlist, cutoff, floor or proof knows that passages exist.

## The problem

A model reads only the beginning of a text. In a trial with 77 long contracts, words from about page 30 found the right one first for 23, and with
passages for 63. Passages as documents of their own break Boolean search, counts and tags.

The danger is a false floor. A shortlist raises its threshold once `limit + 1` candidates surely reach it. If 300 passages of one contract count as 300
candidates, true hits are dropped, and `prove` can't notice. [The design of the format](segment-format-2.md) lists four such errors.

## The options

| option | for | against |
|---|---|---|
| The scan maps rows to documents, as the format's design had it | It can read only the rows that survived. | Each of the four errors needs a rule of its own, in the shortlist, the speculation, `after` and the weighted sum. Every later change there must keep them. |
| **The block maps them** | The scan is unchanged, except that it cuts shorter slices. The argument fits one file. | An exact score reads every row of its document. |

Only the second was built. It departs from the design in two more ways. A document's rows may cross a block, since the sweep simply goes on in the next, and padding
would waste up to a quarter of one. And the row map has four bytes a document where there are passages, which is nothing beside 400 for each passage's code.

A document without a vector keeps one empty entry in the codes. So a writer need not know in advance whether a segment will have passages, and a segment without any has the same bytes as before.
The spans are in the record. They are a last, odd field of the content's digest, so no earlier digest changes.

## Figures

`benchmarks/passages.py` loads the same 200,000 real embeddings as 200,000 plain documents and as 50,000 of four passages. A document's four are unrelated.
The node had three cores of an AMD EPYC (Zen 5), and was built without link-time optimisation. **The machine was very busy,** so trust the ratios, and those only to about a tenth.
Figures are ms of CPU for one search on a saturated node: the median of three turns, and the worst.

| | plain | passages | ratio |
|---|---|---|---|
| Top 10, first version (`ae91a34d`) | 0.82 (0.88) | 1.05 (1.08) | 1.28 |
| Top 10, now (`2f11a3ec`) | 0.83 (0.92) | 0.94 (0.94) | **1.13** |
| Top 1,000, first version | 2.38 (2.94) | 5.75 (5.76) | 2.4 |
| Top 1,000, now | 2.67 (2.76) | 5.00 (5.55) | **1.9** |
| Memory after a start, MB | 128 | 117 | 0.91 |
| Memory after the searches, MB | 237 | 219 | 0.92 |

The target was 1.15, so the deep search misses it.

The first version showed a document as soon as one passage survived, and bounded all its passages closely. I guessed that survivors were too few to matter. With six planes in memory the bounds are wide,
and the extra close bounds were about an eighth of a top 10. Most survivors can't raise the threshold, since their lower bound is below it. Those now wait until the sweep has ruled on their siblings, which it does anyway.
Letting all of them wait would leave the first slice without any threshold.

That list had no bound at first. A review sent 256 zero vectors, for which all passages tie, to 250 neighbouring documents of 4,096 passages. The node peaked at 2.3 GB under a limit of 1 GiB.
Beyond 4,096 survivors a document is now shown at once, and the peak is 0.42 GB.
Those million passages were also one slice, since slices shrank by a segment's mean. Each slice is now halved until its own passages are few, which bounds a turn and the planes that it streams.
The peak stayed at 0.41 GB. The gain in the length of a turn was not measured.

A collection without passages pays one branch for each block that it asks for, and no function of this code was among the dozen hottest in its profile. That cost was not measured by itself.
In the same turns, the program from before format 2 and the new codes took 0.71 (0.85) for a plain top 10, and 2.79 (2.82) for a top 1,000.

## Planted errors

Each was planted in the first version, and `scan/tests/engine/passages.rs` failed for each:

1. A document is shown once for each surviving passage.
2. Its bounds are those of its last passage.
3. Two documents are duplicates if their first passages are.
4. Passages beyond the end of a block are left out. Only the test with 4,096 passages a document notices this.

Three more were planted in the present version, and were caught too: a waiting document takes only its first survivor's bounds; it is shown again after having been shown; its survivors
aren't merged.

## Left open

A deep search reads four rows for each hit where one would do, and with a hundred passages that is 300 KB. The cure is to bound the rows again just before the read, and to skip those whose
upper bound is below the document's lower one. Deep searches that [score rows together](scoring-together.md) also leave out documents with passages.
