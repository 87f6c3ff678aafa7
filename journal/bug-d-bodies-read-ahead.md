# D: the bodies of writes that wait on HTTP/2 are not reserved

**How it showed.** It was found beside [the headers](bug-d-headers-with-a-key.md). With 300 writes of 200 KB waiting for admission on each, one
connection took a node of 128 MiB from 38 to 126 MiB, and two to 168.

**The cause.** A waiting write's body is not read, but HTTP/2 takes in up to 256 KiB of it, and 64 MiB for a connection. Nothing bounds the sum.

**Still open.** No cure has been tried. Smaller windows would not bound the sum either, and would let waiting bodies block the one that is being read.
A write could reserve its window before it waits, and be `overloaded` without room. That refuses bulk loads which today only wait.
`test_the_bodies_of_waiting_http2_writes_keep_a_node_within_its_memory_limit` is expected to fail.
