# E: a deep search took a small, full node past its memory limit

**How it showed.** A node of 128 MiB held 76 with its documents, whose ids had 100 bytes. Searches for 100,000 hits took it to between 110 and 153 MiB. 0.4.0 does the same.

**The cause.** Each hit was copied four times without need, and the allocator keeps what is freed for a while. The scan kept all of its pages until the last had been sent, the proof's
winners were cloned, the receipt's digest was made from one buffer with all ids, and that buffer and the JSON both grew by doubling, since their sizes left the ids out.
The scan's reservation left the ids out too. And searches were assured of 32 MiB and of one answer, even where the node had less left.

**The fix.** Pages are dropped as they are sent, the winners are moved, the digest is hashed in pieces, and the JSON's buffer counts ids and content. The scan reserves for its keys before it makes them.
A search that needs over a twentieth of the limit measures the process at each reservation and before its answer is encoded. If it would pass 95% even after the allocator has returned its free pages, it is `overloaded`.
The node above now serves the same hits and usually peaks at about 110 MiB.

**The test.** `test_a_deep_search_keeps_a_small_full_node_within_its_memory_limit`. It now leaves out the peak of the load before the searches, and has a second node, which must serve one.
[Many in a row](bug-e-deep-searches-in-a-row.md) needed another fix.

**The cost.** A large search reads the size of its process at each reservation. One that used to be served by passing 95% of the limit is refused, and so is its rerun, until the node has more room.
