# D: the bodies of writes that wait on HTTP/2 are not reserved

**How it showed.** It was found beside [the headers](bug-d-headers-with-a-key.md). With 300 writes of 200 KB waiting for admission on each, one
connection took a node of 128 MiB from 38 to 126 MiB, and two to 168.

**The cause.** A waiting write's body is not read, but HTTP/2 takes in up to 256 KiB of it, and 64 MiB for a connection. Nothing bounds the sum.

**The fix.** Once its key is known, a request that isn't a search reserves its body's length, or its window if that is less (`server/src/listener/buffers.rs`).
It keeps that through its waits for the log, the audit log and admission, until its body is first read. Without room it is `overloaded` at once.
So is a request with an unknown key on a connection that has shown another. Smaller windows would not have bounded the sum.

**The test.** `test_the_bodies_of_waiting_http2_writes_keep_a_node_within_its_memory_limit`, in which a node of 128 MiB reached 296.

**The cost.** A node lets 48 large writes wait for each 128 MiB, and refuses more, which used to wait. A body that names no length counts as large.
