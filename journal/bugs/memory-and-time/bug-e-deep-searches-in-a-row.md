# E: deep searches in a row were refused, or passed a small node's limit, now and then

**How it showed.** 24 nodes of 128 MiB ran side by side on an overloaded machine, and each was asked 200 times in a row for 100,000 hits. Five of the 4,800 searches were `overloaded`
by their scan. Two nodes peaked at 129 and 132 MiB, and most at about 100. No answer was wrong.

**Found by** the test of [the earlier fix](bug-e-deep-search-on-a-small-full-node.md), which failed by such a refusal once in 26 runs.

**Cause.** The allocator keeps a freed page for a second, and no reservation covers that. The node asked for those pages only every 100 ms, and only once it had measured itself at 60% of its limit.
So a node whose documents took 32 MiB still held 90 after a search. The next scan was refused if the process measured over about 88.

**Fix.** If the limit is at most 256 MiB, the allocator returns each page as soon as it is free. That node now holds 47 MiB after a search.
In 1,200 searches on 12 nodes of a busy machine, none was refused, and the peaks were 62 to 74 MiB. Larger nodes are as they were.

The scan still reserves for one copy of its keys that its worker has counted too. Only a node that really has little room notices that, and the coordinator then needs more than the scan.

**Test.** `test_a_small_node_keeps_no_memory_that_it_has_freed` fails every time without the fix. `test_a_small_node_serves_deep_searches_in_a_row_within_its_memory_limit` must now pass.

**Cost.** Such a node takes more page faults. In three runs at 128 MiB on a busy machine, a load of texts took 1.3 to 1.4 times the CPU time, and searches for 30,000 hits 1.4 to 1.8 times.
Searches for ten hits showed no difference.
