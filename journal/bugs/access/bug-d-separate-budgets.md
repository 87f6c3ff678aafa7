# D: several full budgets passed the memory limit together

**How it showed.** A client with a key left a large HTTP/2 frame unfinished on each of 600 connections, and 4,000 searches waiting on another. A node of 128 MiB reached 142.
With unfinished bodies and untaken answers as well, it held 197 MiB that no file backed.

**The cause.** [Connections](bug-d-buffers-of-connections.md), [requests](bug-d-headers-with-a-key.md), [waiting bodies](bug-d-bodies-read-ahead.md), the bodies that are
being read and the answers each had an account of their own. Nothing bounded the sum, and only the first looked at what documents had taken.

**The fix.** Each also reserves in one common account (`Memory::reserve_for_clients`, `server/src/budget.rs`). That has seven eighths of the limit, less 28 MiB and less all that
the node has charged, and nothing once 95% are in use. A budget that holds no more than a 64th of the limit, or 2 MiB, is never refused. So neither documents nor idle
connections lock clients out, and one large answer, such as a page of a backup, always fits. The common account does not count against writes, since its estimates are twice what idle clients use.

**The test.** `test_a_client_that_fills_several_budgets_keeps_a_node_within_its_memory_limit`, `test_the_budgets_for_clients_share_what_a_node_has_left` and
`a_node_without_memory_takes_no_crowd_of_small_bodies`. The first had been allowed to pass or fail, so it guarded nothing. It is now an ordinary test, with the same load and bound.

**The cost.** 4,096 requests at once need 80 MiB of that room. A node of 128 MiB has it only while it is nearly empty and has few connections, and one of 1 GiB up to three quarters full.
With less, the rest are reset with `REFUSED_STREAM`, and bodies and answers are `overloaded` sooner. The body of a search counts three times, so one of 64 MiB needs a limit of over 250 MiB.
The shares that are never refused come on top of the common room, and room that a client has reserved and not yet filled does not hold back documents.
