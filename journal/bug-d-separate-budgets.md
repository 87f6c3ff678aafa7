# D: several full budgets pass the memory limit together

**How it showed.** A client with a key left a large HTTP/2 frame unfinished on each of 600 connections, and 4,000 searches waiting on another. A node of 128 MiB reached 142.

**The cause.** [Connections](bug-d-buffers-of-connections.md) may take five eighths of the limit, [requests](bug-d-headers-with-a-key.md) an eighth or 80 MiB, and
[waiting bodies](bug-d-bodies-read-ahead.md) another eighth. Each has an account of its own, and nothing bounds the sum.

**Still open.** No cure has been tried. With one account, idle connections could take the room for the 4,096 requests that one connection is promised.
`test_a_client_that_fills_several_budgets_keeps_a_node_within_its_memory_limit` is expected to fail.
