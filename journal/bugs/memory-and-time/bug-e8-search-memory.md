# E8: searches took memory that they had not reserved

**How it showed.** Twelve `related` searches of 60 bytes killed nodes that were a third full.

**The cause.** A coordinator reserved the values only once it had them all, and apart from the node's account. Shards
reserved nothing, and neither did facets or hits.

**The fix.** A search reserves in the node's account through a `Room`, which pure code gets from its `Pacer`. Shards
reserve their pages, candidates and decoded tasks. A coordinator reserves each request that it sends, and each reply as
it arrives, which covers facets, fusion's window and sorted values too. Searches stop at 85% of the limit, but always
have a twentieth of it, so a full node still answers small ones. Estimates alone were not enough: the allocator keeps
freed memory for a second, and a node of 1,024 MiB reached 1,062. So beyond that twentieth each reservation measures the
process, and has free pages returned before it refuses. Small nodes ask for smaller pages, and a large message is no
longer copied as its buffer grows.

**The test.** `a_search_that_finds_no_memory_on_any_of_its_nodes_is_overloaded`,
`the_hits_that_a_coordinator_receives_are_reserved`, `a_page_of_values_is_reserved`, `the_window_of_a_fusion_is_reserved` and
`searches_take_what_is_free_and_a_twentieth_of_a_full_node`.

**The cost.** A large search can now be `overloaded` on a nearly full node. Many at once can all be refused, since each
gives up when it finds no room. Below a limit of 16 GiB, `related` and facets of very many values take more rounds.

**What followed.** [Large frames](bug-e-frames-without-room.md) and [a long `after`](bug-e-long-after.md) still took memory that was not reserved.
