# E: a deep search takes a small, full node past its memory limit

**How it showed.** A node of 128 MiB held 76 with its documents, whose ids had 100 bytes. One search for 100,000 hits took it to between 110 and 143 MiB. 0.4.0 does the same.

**The cause.** However full a node is, searches are assured of 32 MiB and one answer of its share. This search fits in those by its estimates, and takes about 65 MiB. Where the rest goes has not been measured.

**Still open.** No cure has been tried. A higher estimate would refuse searches and reruns that small nodes serve now.
`test_a_deep_search_keeps_a_small_full_node_within_its_memory_limit` is expected to fail. It is allowed to pass too, since the peak depends on timing: it was 63 to 77 MiB of 56 in twelve runs.
