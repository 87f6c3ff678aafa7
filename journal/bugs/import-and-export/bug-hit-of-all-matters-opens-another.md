# A hit of All matters opened another document

**How it showed.** Every link opened the first hit of its collection, so a reviewer could tag the wrong one. A collection that was newer than the tab was listed, but its link said that there was none. A rerun's hits stood beside another search's words.

**Found by** a model that tested the console as a new user.

**Cause.** The link had no id. The page read the collections only once, and a rerun left the form alone.

**Fix.** The link picks its document, as a chip that can be removed. An unknown name makes the page read the collections again. A rerun empties the form, and says what it asked for.

**Test.** `test_a_hit_of_all_matters_opens_itself_even_in_a_collection_that_is_new` and `test_a_rerun_of_all_matters_says_its_own_words`.
