# One search for many names or words takes a node past its limit

**How it showed.** An OR of 1,000 phrases over 2,000 small collections took a node from 110 MiB to twice its limit of 512. Eight searches of 30,000 words took it to 886.

**Found by.** A model that tested the limits.

**Cause.** Each segment compiled every phrase, even with words that it lacks, and the job kept all those trees until its scan ended. None was reserved.
For words, the statistics of 512 shards were made in one turn, with a count for each term in each, and every shard's count had its own copy of the terms.

**Fix.** The compiler drops a part that needs an absent word, and reserves for the rest. A job keeps at most 4 MiB of trees, and reads the positions of further segments at once, as a count does.
A turn of statistics takes at most 16,384 look-ups. The terms, the shares and the open lists of a long ranking are reserved.

**Test.** `more_collections`, `more_shards` and `longer_texts_and_expressions` in the sweep.

**Cost.** It was not timed. A word adds one addition and one comparison to compiling. The same search takes the node from 105 to 112 MiB.
