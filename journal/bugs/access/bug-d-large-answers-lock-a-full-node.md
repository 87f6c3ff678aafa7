# D: one large body or answer kept small requests out of a full node

**How it showed.** On a node of 128 MiB whose [common room](bug-d-separate-budgets.md) was taken, one unread answer of 4 MB got every search refused as `overloaded`.
An unfinished upload of 1.5 MB did the same to a purge of one id. A search with a `k` of 30,000 was refused even alone. 0.4.0 answered them all.

**The cause.** A budget was assured of room only while it held under 2 MiB, which one large thing exceeds. A search's own candidates counted against its answer too.

**The fix.** Whatever counts as up to 1 MiB is compared only with others of that size. A search gives back the share of its candidates when its answer takes one.

**The test.** `a_large_answer_keeps_no_ordinary_ones_out_of_a_full_node`, `a_long_body_keeps_no_ordinary_ones_out_of_a_full_node` and `test_the_candidates_of_a_search_do_not_keep_its_own_answer_out`.

**The cost.** The bodies and the answers can each hold their assured share twice: once in large things, and once in ordinary ones.
