# E: an HTTP/2 write that had been sent whole was dropped at a hang-up or a reset

**How it showed.** [The fix for HTTP/1.1](bug-e-write-dropped-at-a-hang-up.md) left HTTP/2 out. Writes whose clients closed, or reset the stream, right after the last frame never took effect. None had been acknowledged.

**The causes.** The library drops a request when its stream is reset or its connection ends. It hands over no request that it reads together with the connection's end.
And it stops reading when it fails to write, as it does with its settings to a client that has gone.

**The fix.** A write, patch or purge runs in a task of its own from its headers on. The library keeps a body that has ended, and fails one that hasn't. The connection's end is
reported only in a turn in which nothing else was read. What can't be written to a client that has hung up is thrown away, and reading goes on to the end.

Rapid resets gain nothing: the task keeps the request's permit and its reserved memory, and a stranger's task counts among its 16 streams and ends when it is evicted.

**The tests.** `test_an_http2_write_that_was_sent_whole_lands_although_its_client_hangs_up` and `test_a_reset_drops_an_http2_write_only_if_its_body_has_not_ended`.
`test_rapid_resets_of_writes_keep_a_node_within_its_memory_limit` guards the bound. At a limit of 128 MiB its peak was 116 to 126 in 32 runs.
That counts [the pages of files](bug-e-burst-of-writes-passes-the-limit.md) too, and has since fallen to under 100.

**The cost.** One more task for each HTTP/2 write. A write that waits for its turn keeps its place and memory after a reset, as if its client had stayed, even if its body is incomplete.
So clients that hang up can now cause [the same burst of writes](bug-e-burst-of-writes-passes-the-limit.md) as clients that stay.
