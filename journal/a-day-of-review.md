# A second mix: a law firm's day

The benchmark sent ranked searches to a fresh corpus, and so never showed that a review page paid for every matter in its shard.
`tideline bench --day` sends what lawyers send. Its shares are assumed, not observed.

**One driver.** Both mixes share the schedule, the search for a rate and the report. The day uses only the API of 0.8.0, and ran against that.

**Boxes.** Sixteen consecutive documents belong to one matter. That interleaves the matters, which is the hard case, keeps families
within one, and lets the checker list a matter without generating the others.

**Tags that can be checked.** Each patch sets the tags and the number that they are generated from. The checker lists those numbers at the
answer's snapshot. So it works after earlier runs and other writers, but it would not notice a patch that was lost whole.

**Excerpts** only have to be parts of their texts, since releases may choose different passages.

**Reports have 100 terms and not 500,** with the same share of leading wildcards, and are five times as frequent. A short run then meets some.

**A wrong guess.** Searches and writes took their numbers from one counter, so timing decided which searches a run had. That is harmless
when all cost alike. In a day one report costs as much as hundreds of pages, and two programs met one and three of them in the same stream. Writes now have their own counter.

## First figures

One shard had 2 million documents of 100 words, without vectors, and 600,000 tags. It got 12 searches and 20 tags a second for 25 s, on an overloaded machine.
That was before the counters were parted.

| CPU ms a search, with the writes | stream 1 | 2 | 3 |
|---|---|---|---|
| 0.8.0 | 38.1 | 34.0 | 38.7 |
| Before [columns by ordinal](columns-by-ordinal.md) | 38.8 | 33.0 | 42.3 |
| After | 23.7 | 21.9 | 26.3 |

Some reports were cut off after 3 s, more of them in the older programs. Patterns and excerpts were not yet cured, and at so low a rate the tags weigh too.
