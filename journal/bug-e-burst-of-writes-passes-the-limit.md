# E: a burst of writes takes a small node past its memory limit (open)

**How it showed.** 300 HTTP/2 connections with a key sent 49 writes of 12 kB each, and stayed. A node with a limit of 128 MiB peaked at 146 to 158 MiB, and went on answering. It was found in a test of
[the fix for hang-ups](bug-e-http2-write-dropped-at-a-hang-up.md), and a program from before that fix does the same.

**The cause** is not known. Writes of one word reach 140 MiB too, and 900 writes over HTTP/1.1 reach 126 to 133 MiB. The same bodies with a misspelt field reach only 78 MiB. So it is probably what a write holds
after it has been parsed. No fix has been tried.

**The test.** `test_a_burst_of_thousands_of_writes_keeps_a_small_node_within_its_memory_limit` is expected to fail.
