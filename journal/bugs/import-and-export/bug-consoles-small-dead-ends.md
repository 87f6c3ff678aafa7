# The console's smaller dead ends

**How it showed.** A reload dropped a term list and a search of All matters. A proxy's page showed as a JSON parser's error. A mistyped scope was said to be empty. "What is the price?" was refused as a Boolean search, and `memo` was taken for a possible mark. Scores broke over two lines, two badges crowded out the subject, and a phone scrolled sideways.

**Found by** a model that tested the console as a new user.

**Cause.** Only the review page kept its state, in the address. The others were cases that nobody had tried.

**Fix.** The other forms are kept in the browser's history entry, since an address would show a term list to others. A `?` that ends three words or more is no wildcard, in the commands too: such a text was always refused. The rest are messages and styles.

**Test.** `test_a_reload_keeps_a_term_list_and_a_search_of_all_matters`, `test_common_slips_get_plain_answers` and `test_the_pages_fit_their_windows`.
