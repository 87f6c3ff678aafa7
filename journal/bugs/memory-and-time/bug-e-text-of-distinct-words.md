# E: a text of distinct words takes nine times its size

**How it showed.** Release 0.3.0 acknowledged a text if a replica had room for four times its size. After [the first cure](bug-e-tokens-of-a-huge-text.md), 54 MiB of distinct
words still took a node to 408 to 444 MiB, and 22 MiB took it to about 200. A write that is committed can't be refused, so under a hard limit that could be a crash at every start.

**Cause.** Such an index is nearly three times as large as its text. It was built in growing buffers and then copied, and the checkpoint built it a second time. The new file
was loaded while the copy in memory was still there, and the replay held the part's bytes throughout.

**Fix.** No byte of any file changes.

- If most words of a batch are distinct, the index is written twice: once to learn its sizes, and once into a buffer of just that size (`write_in_place`). The sorted batches leave out
  what a term shares with the one before it. The index of a `text` attribute is written where it will lie.
- A merge of one index in memory that keeps every ordinal passes its bytes on.
- The checkpoint of a write that is larger than a segment should be loads its file only after the swap.
- A large record is not copied, and a replay lets go of a part once it is decoded.

The two nodes now peaked at 275 and 127 MiB, which is about five times the text, the text itself included.

**Tests.** `a_text_of_distinct_words_is_indexed_in_four_times_its_size`, `an_attribute_of_distinct_words_is_indexed_in_four_times_its_size` and
`the_checkpoint_of_a_text_of_distinct_words_does_not_build_its_index_again`. `a_text_of_distinct_words_gives_what_merging_its_index_does` shows that the bytes are the same.

**Cost.** The last stage of indexing such a text runs twice. New writes are still admitted by the old, higher estimate.
