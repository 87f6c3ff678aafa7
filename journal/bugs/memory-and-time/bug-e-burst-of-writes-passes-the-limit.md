# E: a burst of writes seemed to take a small node past its memory limit

**How it showed.** 300 HTTP/2 connections with a key sent 49 writes of 12 kB each, and stayed. A node with a limit of 128 MiB peaked at 146 to 158 MiB, and went on answering.

**Found by** a test of [the fix for hang-ups](bug-e-http2-write-dropped-at-a-hang-up.md).

**Cause.** The test was wrong. It read the peak of all resident pages, and 38 to 41 MiB of those are pages of files, even before a document has been saved. The kernel can reclaim them, so
[the limit](../../../docs/reference/limits.md#memory) doesn't count them. We watched the memory that no file backs in 0.5.0, under bursts of 30 to 900 connections, with writes of one word to 50 kB,
on empty and loaded nodes. It peaked at 112 MiB of 128, 84 of 96, and 50 of 56. No burst passed a limit.

**Fix.** The test leaves out the pages of files, as those of deep searches do. Its load and its limit are as they were. In 40 bursts the node peaked at 75 to 104 MiB, and at 116 to 145 with those pages.
Rapid resets did hold much [freed memory](bug-e-deep-searches-in-a-row.md). They now peak at 91 to 97 MiB even with the pages of files, against 116 to 126.

**Test.** `test_a_burst_of_thousands_of_writes_keeps_a_small_node_within_its_memory_limit` and both cases of `test_rapid_resets_of_writes_keep_a_node_within_its_memory_limit` must now pass.

**Cost.** None. No write is refused that was taken before.
