# C15: a search near 64 MiB got a receipt that could not be rerun

**How it showed.** A search for 990,000 ids was answered, and its rerun got 413.

**Cause.** A receipt holds its request as a string, so each quote gains a backslash, and both routes had the same limit.

**Fix.** A rerun's body may have seven times that limit, since some JSON libraries spell one byte as six. Refusing the search
instead would have left the receipts that already exist useless.

A model that read the journal found that a small node still refused reruns, at an eighth of its memory. It now takes any that it could hold, and weighs a large search's rerun before it answers.

**Test.** `test_a_receipt_that_is_larger_than_any_search_is_rerun`, `test_a_small_node_reruns_the_largest_search_that_it_answers` and `test_a_small_node_answers_no_search_that_it_could_not_rerun`.

**Cost.** The largest search that a node takes is smaller, since its rerun needs about twice the memory if it is full of quotes.
