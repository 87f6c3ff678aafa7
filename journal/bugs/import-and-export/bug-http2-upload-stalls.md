# An upload over HTTP/2 stood still for 40 s

**How it showed.** About one upload in 30, on an idle node.

**Found by** a model that tested the clients.

**Cause.** httpcore loses a wake-up. One request reads the frame that widens another's window, and that one then waits to read.

**Fix.** A body that may have to wait for its window gets a connection to itself.

**Test.** `test_large_bodies_share_no_connection_of_http2`.

**Cost.** One more connection for each large request that is under way.
