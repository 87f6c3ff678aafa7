# E: a huge text of very short words takes more memory than is reserved

**How it shows.** On nodes of 512 MiB, one text of 57 MiB with 30 million one-letter words was acknowledged and took them
to 593. A text of 37 MiB of `ﷺ`, which folds to four words, took them to 640.

**The cause.** `memory_to_prepare` counts four times a text's size. Indexing seems to take another 10 to 15 bytes for
each token.

**Still open.** No fix has been tried. The estimate needs a quick upper bound on the tokens of a large text, and would
then refuse some writes that small nodes take today.

**The test.** `the_tokens_of_a_huge_text_count_in_the_memory_to_index_it` is expected to fail.
