# E: deep searches in a row are refused, or pass a small node's limit, now and then (open)

**How it showed.** 24 nodes of 128 MiB ran side by side on an overloaded machine, and each was asked 200 times in a row for 100,000 hits. Five of the 4,800 searches were `overloaded`
by their scan. Two nodes peaked at 129 and 132 MiB, and most at about 100. No answer was wrong. The test of [the earlier fix](bug-e-deep-search-on-a-small-full-node.md) failed by such a refusal once in 26 runs.

**The cause** is known only in part. That fix has the scan reserve 21 MB for its keys, beside the 13 MB that its worker holds for the same hits. Together they just pass the 32 MiB that searches are assured of,
so the scan is refused if the process measures over about 88 MiB. It can, after an earlier search, probably because the allocator can't yet return what other threads have freed.
The peaks have not been traced. The same freed memory may explain them, or a checkpoint, which is never refused.

**Still open.** No cure has been tried. Counting the keys only once would end these refusals, but would let scans begin nearer to the limit.
`test_a_small_node_serves_deep_searches_in_a_row_within_its_memory_limit` is expected to fail. It is allowed to pass too, and mostly does, since both depend on timing.
