# D: idle connections with a key made a node hang up on uploads

**How it showed.** After 3,000 keep-alive clients, a node of 256 MiB closed 80 of 240 writes of 400 KB, sent 60 at a time, without an answer. 0.3.0 answered them all.

**The cause.** The idle connections had all [the room for connections](bug-d-buffers-of-connections.md), so new ones stayed in the lobby. There each upload counted as
up to 768 KiB, and they evicted each other. A new HTTP/2 connection kept a stranger's 16 streams.

**The fix.** Beyond three quarters of the room, an HTTP/1.1 connection is closed after its answer, so the rest is there for running requests and for HTTP/2.
One that has shown a key and still finds no room counts in the lobby only as much as its buffers.

**The test.** `test_idle_connections_with_a_key_leave_room_for_http2` and `test_uploads_are_answered_while_other_connections_have_all_the_room`.

**The cost.** A node keeps a quarter fewer idle HTTP/1.1 connections. One that finds no room can still be evicted after its first second, if the lobby is full too.
