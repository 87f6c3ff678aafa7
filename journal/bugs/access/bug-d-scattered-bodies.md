# D: single bytes of an HTTP/2 body kept whole buffers alive

**How it showed.** A client with a key sent bodies a byte at a time, with 16 KiB of padding after each. With 40 KB in 40 waiting writes, a node of
128 MiB reached 292, although [their windows were reserved](bug-d-bodies-read-ahead.md). With 600 searches it reached 110.

**The cause.** A DATA frame is a slice of the buffer that it was read into. HTTP/2 keeps all frames of an unread body, and a route kept 16.

**The fix.** A route copies small chunks at once. Small frames are charged for their buffers until they are read. When those of all connections take a
sixteenth of the limit, a connection copies its unread bodies together (`server/src/listener/unread.rs`). The copy needs room, or its request is `overloaded`.
The two attacks now reach 42 and 50 MiB.

**The test.** `test_the_scattered_bytes_of_waiting_writes_keep_a_node_within_its_memory_limit`, its neighbour for searches, and
`a_body_that_was_copied_together_is_read_whole_or_is_overloaded`.

**The cost.** Copying opens the windows of all unread bodies on that connection, so they use up the room for waiting sooner. On a node of 256 MiB, 11 of
20 waiting writes of 1 MiB were `overloaded` when sent in frames of 4 KB, and none in frames of 16 KiB. 0.3.0 served them all.
