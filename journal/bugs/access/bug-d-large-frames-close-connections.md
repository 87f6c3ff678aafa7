# D: idle connections made a node hang up on HTTP/2 uploads

**How it showed.** 220 clients each sent one write of 900 KB over HTTP/2, and kept their connections. A node of 128 MiB, which held 23, hung up on the last 95.
After 1,000 idle HTTP/1.1 clients it hung up on 64 of 100. 0.3.0 answered them all.

**The cause.** Every connection was told that it may send frames of 256 KiB, and [their buffer](bug-d-buffers-of-connections.md) was reserved only when one came.
A frame can't be refused by itself, so without room the connection was closed. Idle connections kept that room.

**The fix.** The buffer is reserved before the connection is told. Without room it is told 16 KiB, which needs none. One that speaks HTTP/1.1 gives the reservation back with its first request.

**The test.** `test_uploads_over_http2_are_answered_beside_connections_that_have_sent_large_frames`.

**The cost.** Only 34 open connections for each 128 MiB get large frames, and strangers can hold those. On the others, httpx takes longer over large uploads.
