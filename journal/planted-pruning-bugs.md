# Planting other engines' pruning bugs

We put the pruning bugs that other engines have reported into our own code, one at a time, to see whether our tests
notice. Such a bug drops a true hit and leaves a plausible answer, so passing tests had proved little. Where no test
failed, we wrote one that does.

A pruning bug drops a true hit and says nothing. The answer still looks plausible, so such bugs last
in good engines. That our tests passed proved little, as they had passed from their first run. So we
took each bug that we found reported elsewhere, put its equivalent into our code, one at a time, and
ran the tests of `tideline-postings` and the reference comparisons of `tideline-scan`. Each patch was
run once, and none was committed. Unpatched, everything passed.

The tests, by the names used below:

| name | test | what it demands |
|---|---|---|
| bounds | `every_bound_is_the_best_score_that_it_covers` | each block's and group's bound *equals* its best score, under foreign statistics |
| skipping | `skipping_equals_scoring_everything` | a window yields exactly the documents at or above a threshold |
| wide | `frequencies_and_lengths_beyond_sixteen_bits_are_still_bounded` | both of those, for enormous documents |
| threshold | `a_threshold_keeps_every_sum_that_ties_and_no_other` | a score turns into the least sum that rounds to it |
| zero | `a_match_worth_no_units_is_still_a_match` | as it says |
| small, large | `many_small_histories`, `large_histories_with_enormous_documents` | engine = reference over random writes and merges |
| lifelike | `lifelike_corpora_in_several_blocks` | the same on the benchmark's corpus |
| duplicates | `among_exact_duplicates_ids_decide` | the same on 6,000 identical documents |
| whole | `a_shard_scores_by_the_statistics_of_the_whole_corpus` | the same when the shard is a part of the corpus |

## The reported bugs

| source | what we planted | failed |
|---|---|---|
| tantivy #856 | `ListWriter::write_block` keeps one pair, the best under the segment's mean length | bounds, skipping, small, large, whole |
| tantivy, order of addition | `Cursor::add_to` adds in f32, so bits depend on which terms were optional | skipping, wide, small, large |
| tantivy #1190 | `Cursor::enter` looks for the block of `window.start + 1` | skipping, large |
| the same, elsewhere | `Cursor::add_to` looks for a candidate in the block that ends just before it | skipping |
| Lance #7467 | bounds use the segment's mean length, and scores the corpus's | skipping, small, large |
| the same, a level up | `Plan::new` scores with the shard's own statistics | **none at first**; now whole |
| Lucene #13397 | `Scorer::split_terms` adds bounds in f32, while scores stay exact | skipping, small |
| pg_textsearch #225 | a block is bounded by its longest document | bounds, skipping, small, large, lifelike |
| infino #445 | `Frontier::bound` is one f32 step low | bounds, skipping, wide, small, duplicates |
| the same, smaller | it is one unit (2^-32) low | bounds, skipping, wide, small, duplicates |

The first and the eighth change the stored bytes, so `the_format_is_frozen` failed too. That does not
count: it would have frozen the bug just as happily.

## Bugs that our own design invites

| what we planted | failed |
|---|---|
| a block whose bound equals the threshold is skipped | skipping, duplicates |
| `least_units` ignores that smaller sums round up to the same score | threshold, small, large |
| a frequency stored as 65,535 is read as 65,535 | wide |
| a document with 0 units is taken not to match | zero, skipping |

## What it taught

- **One bug got through.** In every test of the engine the shard was the whole corpus, so its own
  statistics were the right ones. That is the very mistake that Tideline exists to avoid. The test
  *whole* was written for it: the shard holds only some of the ids, and must rank them as the
  reference does over all. The other rows, except the first, were run before that test existed.
- **Realistic data is a poor test.** The benchmark's corpus caught one bug of fourteen. Rounding bugs
  need a threshold that sits exactly on a score, so *skipping* takes its thresholds from the scores
  themselves, and from those plus one unit. It caught eleven.
- **End-to-end tests are not enough.** Three bugs were caught only by the tests of the postings.
