# A: A serving node stayed ready although it could not replace a damaged part

**How it showed.** It was found by reading, and then staged. Two of three replicas stored a write. One found its part damaged, fetched it again, and had no room to store it. It stayed ready,
so the other was allowed to lose its disk. After a loss of power the shard never served again.

**Cause.** [Only a rejoining replica](bug-a-ready-without-a-copy.md) noted that a part was not on its disk. A serving one was taken to have missed the write, so that no majority counted on it.

**Fix.** It also notes the write if its own list of parts has that one. A checkpoint is then due at once, and the node is not ready before it.

**Test.** `a_serving_node_that_cannot_replace_a_damaged_part_is_not_ready_until_it_has_saved_it` fails without the fix.

**Cost.** Such a node fails `/readyz` until it has room, although it answers.
