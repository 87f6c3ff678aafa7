# D: a search that could never fit was told to try again

**How it showed.** An empty node of 128 MiB refused a search of 33 MB as `overloaded`, so the clients would send it again for minutes. 0.4.0 said `too_large`.

**The cause.** [The common room](bug-d-separate-budgets.md) refused the body while it arrived, before it could be weighed.

**The fix.** Such a refusal is `too_large` if the announced length would not fit an empty node either.

**The test.** `a_search_that_an_empty_node_could_not_hold_is_too_large`.

**The cost.** None. A body that announces no length, or that only an emptier node could weigh, is still `overloaded`.
