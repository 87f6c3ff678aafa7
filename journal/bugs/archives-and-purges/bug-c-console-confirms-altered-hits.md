# C: The console confirmed a saved answer whose hits were altered

**How it showed.** A whole answer with a hit removed was given to **Rerun a receipt**, which said "the same documents, order and scores".

**Found by** a tester of the clients.

**Cause.** It took the receipt from the file, and ignored the rest.

**Fix.** It compares the file's ids, scores and figures with the rerun's. A tester of this fix still passed a file without one of its facets, one with `{}` for a number,
and one with a field twice. Those are refused too.

An answer from which its `count` or a facet's figures were only left out is still confirmed, as what is left is true.

**Test.** `test_a_saved_answer_is_confirmed_only_with_its_own_hits` and `test_a_saved_answer_is_not_confirmed_if_it_hides_something`.

**Cost.** None.
