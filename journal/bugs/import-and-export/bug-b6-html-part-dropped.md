# B6: the HTML part was dropped beside a plain one

**How it showed.** A message whose plain part was empty or a stub had no body.

**Cause.** Only the plain alternative was read.

**Fix.** Every alternative is added, unless its words repeat the one before it in the same order.

**Test.** The cases `stub` and `empty stub` of `test_the_words_of_a_flawed_message_are_found`.

**Cost.** Where the two forms differ a little, most words are in the text twice.
