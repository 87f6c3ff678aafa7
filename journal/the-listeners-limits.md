# Why hyper's limits don't replace the listener's

The code around the HTTP port stays, apart from four timers that became one. The limits of hyper and tower count streams or bytes of one connection, and are fixed before its first request.
Ours bound the bytes of all connections together, and depend on whether a client has shown a key.

We went through the options of hyper-util 0.1.23's builder, and tower's layers. Every limit on sizes that helps is already set in `listener/connection.rs`. We did not take our code out to try it,
since most parts were written for a failure that was measured without them.

| ours | lines without tests | the nearest in the libraries | why that won't do |
|---|---|---|---|
| `stranger`, `lobby` | 470 | `max_concurrent_streams`, `max_header_list_size` | They can't be raised once a key has been shown. A node reached [several times its limit](bugs/access/bug-d3-strangers-take-memory.md). |
| `intake`, `trailers` | 269 | tower's `ConcurrencyLimit` | A layer sees a request only after all that could be read has been decoded, and never sees unread trailers. [128 MiB became 1,026](bugs/access/bug-d-headers-with-a-key.md). |
| `unread` | 155 | The windows | A window counts payload, and not the buffers that small frames keep alive. [128 MiB became 292](bugs/access/bug-d-scattered-bodies.md). |
| `buffers` | 143 | `max_buf_size`, `max_frame_size` | We set both, but [nothing bounds their sum](bugs/access/bug-d-buffers-of-connections.md). |
| `porch` | 248 | None | hyper accepts no connections. Idle ones [delayed a client by 13 s](bugs/access/bug-d-idle-connections.md). |
| `streams` | 193 | `header_read_timeout`, `keep_alive_timeout` | The first is for HTTP/1.1 only. Pings show a dead client, but not one that is idle or leaves an answer unread. |
| `socket` | 70 | `half_close(false)` | It drops a write that has arrived whole, and [misses a hang-up](bugs/memory-and-time/bug-e21-unnoticed-hang-up.md) behind buffered bytes. |
| `waking` | 39 | None | Admission needs [the wait before a request is decoded](cheap-searches.md). |

Small fixed limits, such as 16 streams and windows of 16 KiB, would shrink the first four. They would also end 4,096 requests on one connection and quick uploads, and still
leave the sum over 8,192 connections unbounded by the node's memory.
