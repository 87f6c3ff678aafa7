# Sorting a page's hits made a ranking skip matches

**Found by** a model that tested the clients.

**How it showed.** A program sorted `page.hits` inside `Ranking.pages()`, and got 12 of 30 matches without an error.

**Cause.** The next page began after the last hit of the very list that the caller had been given.

**Fix.** The caller gets a copy of the list.

**Test.** `test_reordering_the_hits_of_a_page_changes_no_other_page`.
