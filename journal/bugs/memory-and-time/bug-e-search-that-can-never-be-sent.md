# E: a search that could never fit was told to try again

It was found in the fix of [E9](bug-e9-large-filters.md).

**How it showed.** A search of 16 MB could be parsed, and then found no room to send its values, so it was told to try again.
After a first fix, an empty node of 64 MiB still gave `overloaded` for filters of 250,000 to 420,000 numbers.

**Cause.** The first fix counted one more copy when a body is weighed, which is only a lower bound. Every later reservation that failed was `overloaded`, because nothing knew who held the memory.

**Fix.** A request counts what it has reserved on its node, as coordinator and for local shards (`scheduler/src/request_memory.rs`). A refusal is `too_large` if that sum is more than searches can ever have.
So it is if the sum is over half of the limit, and all else on the node holds at most a sixteenth. A replica's refusal of this kind still moves the work to the next, which may be larger. It is final once all have given it.

At first a batch's searches shared one sum, which made a batch `too_large` by how many happened to overlap. A model that tested the fix found that, and each search now has its own
(`test_a_batch_whose_searches_are_only_in_each_others_way_is_not_too_large`).

**Tests.** `a_search_that_could_be_parsed_but_never_sent_to_its_shards_is_too_large`, `test_a_search_that_an_empty_node_cannot_hold_is_not_told_to_try_again` and
`test_large_searches_that_are_only_in_each_others_way_are_told_to_try_again`.

**Cost.** A search at the very edge, which fits only on some tries, can be `too_large` on the others. A search that would fit if the node had fewer documents stays `overloaded`, since merges, moves and drops free those.
