# The passages that are repeated for tracked changes have seams

**Found by** a model that tested the cures of imports.

**How it showed.** A phrase matched from the text's last word into a repeated passage, and `NOT W/1` at the passage's first word. `W/100` missed a changed word at 97 words.

**Cause.** The cure for phrases across tracked changes appends 500 bytes on either side of such a word, and positions run on through the joints.

**Fix.** Each reading is now the whole page, if that has at most a megabyte, so no word lacks its neighbours. Before each stands a line of 100 `ǂ`, which is a letter to every token rule. A model gets only the text before the first such line.

**What failed.** A real gap in the positions needs a new token rule. A gap of words as long as the longest distance would be a million words, and one as long as the page still lets `PRE/n` through. Without the bound, one footnote triples a text, and one of 11 MB could no longer be stored.

**Tests.** `tests/test_import_readings_of_pages.py`. `test_no_distance_reaches_from_one_reading_into_the_next` and `test_a_page_of_megabytes_is_whole_in_each_reading` are expected to fail.

**Cost.** Such a page is stored up to four times, with 300 bytes between, and BM25 counts its words that often. The bound on repeats in `test_each_reading_of_a_word_keeps_its_neighbours` rose with that.
