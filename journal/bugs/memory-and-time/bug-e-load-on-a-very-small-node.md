# E: a load took a very small node past its memory limit

**How it showed.** While [deep searches](bug-e-deep-search-on-a-small-full-node.md) were measured, a node of 56 MiB was filled with documents that had only an id of 100 bytes.
It peaked at 54 to 62 MiB before any search, and then fell to 38. 0.4.0 does the same. Nodes of 128 MiB peaked at 118 to 126, and one at 129 under texts and searches together.

**The cause.** A merge reserves for two copies of its rows, and made more. It built them in lists that grew by doubling, encoded all of them into one buffer that doubled too,
and kept the file's write buffer while it read them back. A merge of 40,000 such documents reserved 16.6 MB and held 27.1. Its reservation also relied on a measurement of the process that could be 200 ms old.

**The fix.** The longest lists get their exact size at once, the rows are encoded straight into the file, and the write buffer is dropped before they are read back. That merge now holds 11.1 MB.
A rewrite that needs over a twentieth of the limit measures the process first. The estimate and the file's bytes are as they were.
In 48 loads on a busy machine the node of 56 MiB peaked at 42 to 54. With 0.4.0, six of eight loads passed the limit, by up to 9 MiB.
Six nodes of 128 MiB that were filled peaked at 100 to 109, against 122 to 141 with 0.4.0.

**The test.** `a_merge_of_documents_that_have_only_a_long_id_stays_within_what_it_reserves` counts allocations.
No test covers the new measurement by itself.

**The cost.** Before a large rewrite, a node that is over half full makes its allocator return the free pages.

**A second cause.** On a busy machine, 2 of 32 more loads at 56 MiB still passed the limit, at 57 and 60 MiB. The allocator [kept freed pages](bug-e-deep-searches-in-a-row.md), which a small node now
returns at once. 60 loads then peaked at 35 to 46 MiB. They are also refused less: a few times at most, against 11 to 60 times before.
`test_a_load_of_bare_documents_keeps_a_very_small_node_within_its_memory_limit`, which watches a whole node, must now pass.
