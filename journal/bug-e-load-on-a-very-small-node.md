# E: a load takes a very small node past its memory limit

**How it showed.** While [deep searches](bug-e-deep-search-on-a-small-full-node.md) were measured, a node of 56 MiB was filled with documents that had only an id of 100 bytes.
It peaked at 54 to 62 MiB before any search, and then fell to 38. 0.4.0 does the same. Nodes of 128 MiB peaked at 118 to 126, and one at 129 under texts and searches together.

**The cause** has not been measured. Checkpoints are never refused, and the allocator's free pages are returned only ten times a second, so either may explain it.

**Still open.** No cure has been tried. `test_a_load_of_bare_documents_keeps_a_very_small_node_within_its_memory_limit` is expected to fail.
It is allowed to pass too, since the peak depends on timing.
