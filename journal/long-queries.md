# Long queries

A long query's [linear sums](what-a-segment-costs-a-word.md) now take each term's part at one long norm, and its terms are looked up once instead of twice.
The scorer takes a fifth less time for 70 words. A seeded threshold gained too little, and was never committed.

The example `ranking_cost` ran the scorer on 72,000 real texts, with AVX2 on a busy Zen 5. Two runs there differ by up to a half, so the variants took turns in one process, query by query.
For 70 words, the linear sums had a third of the scorer's time, and what they failed to rule out about two fifths. Decoding, which is the least that these lists need, had about a sixth.

| time for the top 10, as a share of the old scorer's | 8 words | 70 words | 300 words |
|---|---|---|---|
| Loops without checks of bounds | 0.94 | 0.92 | 0.95 |
| And the parts taken at a norm of 8 | 0.90 | 0.87 | 0.92 |
| **At 2.5** (`7b828d4d`) | 0.87 to 0.90 | 0.78 to 0.81 | 0.88 |
| Or two sums for each document, as a tangent at a norm of 2 | 0.91 | 0.79 | 0.90 |
| Or the first row, with a threshold seeded from the rarest lists | 0.86 to 0.92 | 0.78 to 0.81 | 0.88 to 0.90 |

A perfect first threshold would make the top 10 two to 2.7 times as fast. The seed reached 0.85 to 0.95 of it, but cost most of what it saved, and made the top 100 a seventh slower.

The second look-up of the terms was 7 to 12% of a search for 70 words, by the profiles; its removal was not timed. On 600,000 documents the statistics are another 18%, and opening the lists 8%.
Those are paid for each term in each segment, and are what stands in the way. A weighted sum on 1.25 million documents was not timed again.

Each of six planted errors fails a test: no limit on the norm, no margin, frequencies ignored, frequencies a hundredth too damped, a negative weight added, and a length one too long.
