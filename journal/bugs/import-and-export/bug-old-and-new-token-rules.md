# An upgraded firm could not search its old and new matters together

**How it showed.** Any search for words in a matter of 0.8.0 and a new one was refused, with no remedy.

**Found by** a model that worked through the guides as a firm would.

**Cause.** The token rules had to be equal.

**Fix.** The search is read under each rule, and answered if all readings are equal. Each document keeps its collection's tokens, in its highlights too. Otherwise the refusal names the word.

**Test.** `test_old_and_new_token_rules_are_searched_together_if_they_read_the_search_alike`.

**Cost.** Such a search is validated once for each rule, and its coordinator cuts the excerpts.
