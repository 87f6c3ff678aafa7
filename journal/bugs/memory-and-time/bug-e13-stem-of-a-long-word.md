# E13: one crafted word made `apply~` stop all searches

**How it showed.** A document had the word `applayay…` of 4 MB, and each search for `apply~` kept a thread for minutes.

**The cause.** The stemmer copies the whole word for each `y` after a vowel.

**The fix.** A token that is over 64 bytes longer than the stem is not stemmed. The stemmer takes off fewer than 32
bytes, so no answer changes.

**The test.** `a_word_far_longer_than_a_stem_is_not_stemmed`, and
`no_word_loses_so_many_suffixes_that_it_would_miss_its_own_stem` for the bound.

**The cost.** None.
