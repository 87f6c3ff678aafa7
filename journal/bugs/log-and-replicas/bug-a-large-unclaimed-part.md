# A: A large unclaimed part killed a small node at every start

**How it showed.** A move took an unclaimed part of 52 MiB to a node with a limit of 128 MiB. After a purge of one of its documents the kernel killed the node at every start, and the purged text stayed.
No release has this bug: it came with [the handover of such parts](bug-a-unclaimed-parts-give-way.md).

**Found by** a tester of that cure.

**Cause.** To fetch or rewrite a part takes about four times its size in memory. Only the disk limited that size, and all handovers ran at once.

**Fix.** A node neither fetches nor rewrites a part of over an eighth of its memory limit. If it has one of its own, it does as 0.5.0 did: a later purge in the shard deletes the part unread,
and an earlier one deletes it only if it named one of its ids. The parts that moves are fetching share the same eighth, and wait for their turn. Their source reads one at a time.

**Test.** `a_move_leaves_behind_only_the_part_that_is_too_large_for_its_target` and `a_part_that_is_too_large_to_rewrite_gives_way_to_a_later_purge_but_not_to_an_earlier_one`.

**Cost.** Such a part can't be salvaged after a purge in its shard, or once its replicas have moved to such nodes, as under 0.5.0. A peer that stalls over a large part delays the node's other handovers until the call times out.
