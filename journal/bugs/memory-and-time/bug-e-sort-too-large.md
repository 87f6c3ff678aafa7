# E: whether a sort was `too_large` depended on the layout

**How it showed.** A node that held over 128 MiB of values among its own first documents failed the search, although
none of them was in the answer. An answer of more than that was served if several nodes held it.

**The cause.** Each node applied the limit to its own candidates, and the coordinator applied none.

**The fix.** If a node refuses, the coordinator asks for the listing in smaller pages, each of them proven. It applies
the limit to the values of the answer. A rerun is exempt, so that older receipts still work.

**The test.** `whether_a_sort_is_too_large_depends_on_its_answer_alone`, which also reruns a sort that is too large.

**The cost.** A sort that is too large is scanned several times before it is refused.
