# `search_all` blamed the wrong search

**How it showed.** An error of search 37 named `searches[0]`.

**Found by** a model that tested the clients.

**Cause.** The node counts within the part that it was sent.

**Fix.** The client adds the part's start.

**Test.** `test_search_all_names_the_search_at_fault`.
