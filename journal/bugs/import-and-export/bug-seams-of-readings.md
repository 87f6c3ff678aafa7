# The passages that are repeated for tracked changes have seams

**Found by** a model that tested the cures of imports.

**How it showed.** A phrase matched from the text's last word into a repeated passage, and `NOT W/1` at the passage's first word. `W/100` missed a changed word at 97 words.

**Cause.** The cure for phrases across tracked changes appends 500 bytes on either side of such a word, and positions run on through the joints.

**Fix.** None has been tried. We kept the cure, since it ended missed phrases at every tracked word. Repeating the whole text would leave only the joints, and those need a gap in the positions that the token rule lacks.

**Test.** `test_the_edge_of_a_repeated_passage_is_no_hit` and `test_a_replaced_word_is_near_all_that_it_is_near_on_the_page` are expected to fail.
