# E: a search that could never fit was told to try again

It was found in the fix of [E9](bug-e9-large-filters.md).

**How it showed.** A search of 16 MB could be parsed, and then found no room to send its values, so it was told to try again.
After a first fix, an empty node of 64 MiB still gave `overloaded` for filters of 250,000 to 420,000 numbers.

**Cause.** The first fix counted one more copy when a body is weighed, which is only a lower bound. Every later reservation that failed was `overloaded`, because nothing knew who held the memory.

**Fix.** A request counts what it has reserved on its node, as coordinator and for local shards (`scheduler/src/request_memory.rs`). A refusal is `too_large` if that sum is more than searches can ever have.
So it is if the sum is over half of the limit, and all else on the node holds at most a sixteenth. A replica's refusal of this kind still moves the work to the next, which may be larger. It is final once all have given it.

At first a batch's searches shared one sum, which made a batch `too_large` by how many happened to overlap. A model that tested the fix found that, and each search now has its own
(`test_a_batch_whose_searches_are_only_in_each_others_way_is_not_too_large`).

A search at the edge was still `too_large` on some tries and answered on others: 3 of 12 on four nodes of 64 MiB. Those tries had asked a second replica, and the further copy of the request passed the sum.
Only a round's first requests can now be final (`a_search_that_outgrows_its_coordinator_only_by_failing_over_is_not_too_large`). A node on which another search holds memory no longer counts as empty
(`a_large_search_that_a_small_one_keeps_out_is_told_to_try_again`). After the first change, six tries each of 33 sizes and shapes around the edge gave none both answers.

**Tests.** `a_search_that_could_be_parsed_but_never_sent_to_its_shards_is_too_large`, `test_a_search_that_an_empty_node_cannot_hold_is_not_told_to_try_again` and
`test_large_searches_that_are_only_in_each_others_way_are_told_to_try_again`.

**Cost.** A search just beyond the edge can be `overloaded` a few times before it is `too_large`. A search that would fit if the node had fewer documents stays `overloaded`, since merges, moves and drops free those.
