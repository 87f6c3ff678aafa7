# D: the read buffers of connections with a key were not reserved

**How it showed.** An idle connection held 35 KiB, one that had sent a large body 200, and one with an unfinished HTTP/2 frame 290. So 400 of them
took a node of 128 MiB past its limit.

**The cause.** A connection that showed a key left the lobby, and then only the 8,192 places bounded it.

**The fix.** It leaves the lobby only with a reservation (`server/src/listener/buffers.rs`). Without one it is served from its seat, and on HTTP/1.1 closed
after its answer. The buffer of HTTP/1.1 follows the memory limit, and that of HTTP/2 is reserved as its frames grow. Frames of only 16 KiB were tried
and dropped: httpx copies the rest of a body for each frame, so large uploads took longer.

**The test.** `test_the_buffers_of_connections_with_a_key_keep_a_node_within_its_memory_limit` and
`test_the_large_frames_of_connections_with_a_key_keep_a_node_within_its_memory_limit`.

**The cost.** A node keeps about 900 connections ([680 idle ones](bug-d-idle-clients-evict-uploads.md) on HTTP/1.1) for each 128 MiB, and a quarter of that while it is three quarters full. Up to 1 GiB, the head of an
HTTP/1.1 request may have only 16 KiB, as with HTTP/2. A large frame that finds no room closes its connection.
