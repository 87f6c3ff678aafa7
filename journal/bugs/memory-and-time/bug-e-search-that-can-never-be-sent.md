# E: a search that could never fit was told to try again

It was found in the fix of [E9](bug-e9-large-filters.md).

**How it showed.** The search of 16 MB could be parsed, and then found no room to send its values, so it was told to try
again.

**Fix.** The weighing now counts one such copy, and it is `too_large`. That is a lower bound: a somewhat smaller search can
still be `overloaded` on a quiet node, as limits.md says.

**Test.** `a_search_that_could_be_parsed_but_never_sent_to_its_shards_is_too_large`.
