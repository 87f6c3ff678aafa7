# Tracked changes and footnotes glued words together

**How it showed.** `<del>thirty</del><ins>sixty</ins>` became one word, and so did a word and its footnote's number.

**Found by** a model that tested the clients.

**Cause.** Only blocks and boxes ended a word.

**Fix.** A word is parted where struck, inserted, raised or hidden text begins or ends, by its tag or its style. Parting alone would lose `<del>un</del>lawful`, so the word's old and new readings follow the text. `1<sup>st</sup>` stays whole.

**Test.** `each_reading_of_a_word_is_kept`.

**Cost.** Such stored mail counts as different until `--replace`. Rules of a style sheet are not read.
