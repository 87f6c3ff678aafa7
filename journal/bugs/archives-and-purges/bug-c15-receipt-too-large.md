# C15: a search near 64 MiB got a receipt that could not be rerun

**How it showed.** A search for 990,000 ids was answered, and its rerun got 413.

**Cause.** A receipt holds its request as a string, so each quote gains a backslash, and both routes had the same limit.

**Fix.** A rerun's body may have seven times that limit, since some JSON libraries spell one byte as six. Refusing the search
instead would have left the receipts that already exist useless. A small node allows only what a body's share of its memory covers.

**Test.** `test_a_receipt_that_is_larger_than_any_search_is_rerun`.

**Cost.** None for other requests. A rerun takes more memory than its search, so at the very limit it needs a larger node.
