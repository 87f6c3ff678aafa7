# E: a huge text takes more memory than is reserved

**How it showed.** Nodes of 512 MiB acknowledged one text of 57 MiB of one-letter words. Under a hard limit that was a crash loop: a node that was killed at
512 MiB died 19 times in 30 s. With 30 MiB of distinct words all three replicas did.

**Cause.** `memory_to_prepare` counted four times a text's size. Building an index took 16 bytes for each token and over 100 for each distinct term, a checkpoint or a merge
unpacked all positions of a term at once, and the digest copied the text.

**Fix.**

- Tokens are sorted in batches, which are kept at one to three bytes a token and then merged (`postings/src/runs.rs`). The index is the same, byte for byte.
- A merge leaves the positions of a very repetitive term packed. A field of 1 MiB or more is hashed where it lies.
- Before it stores a part with 1 MiB of text or more, each replica counts its tokens and distinct terms (`index/src/text_cost.rs`). For ordinary text, Chinese included,
  the estimate stays what it was. Tokens beyond one for each three bytes count for far more than indexing now takes, since a search for a phrase unpacks them all.

| acknowledged by 0.3.0, then started under 512 MiB | 0.3.0 | peak now |
|---|---|---|
| 57 MiB of `a a a` | crash loop | 248 MiB |
| 37 MiB of `ﷺ` | killed | 129 MiB |
| 30 MiB of distinct words | crash loop | 337 MiB |

**Tests.** `the_tokens_of_a_huge_text_count_in_the_memory_to_index_it`, `the_distinct_words_of_a_huge_text_count_in_the_memory_to_index_it`,
`a_huge_text_of_one_word_is_indexed_saved_and_rewritten_in_little_memory` and `ordinary_text_counts_by_its_size_alone`.
That no byte changes is shown by `batches_give_the_same_index` and `a_merge_of_repetitive_texts_gives_what_building_them_does`.

**Cost.** A part with 1 MiB of text or more is analyzed twice, and one of over half a million tokens or 65,536 terms is sorted in two stages. Neither has been timed.
A node of 512 MiB now refuses 26 MiB of distinct words.

**What was left.** A text of distinct words still took about nine times its size, which was [mended later](bug-e-text-of-distinct-words.md).
