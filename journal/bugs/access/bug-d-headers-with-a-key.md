# D: the HTTP/2 requests of a client with a key took a node past its memory limit

**How it showed.** 4,000 searches with 470 headers each, which waited for their bodies, took a node of 128 MiB to 320 MiB, and four such connections to 1,026.

**The cause.** Only the number of streams was bounded. The headers turned out to be the smaller part: without them the node reached 284 MiB, because the
future of every search had 60 KB from its start. Trailers expanded in the same way while their write waited.

**The fix.** The large steps of a search are boxed, so one that waits holds about 16 KB. A connection is read in turns of 16 KiB, and each request is
reserved as it is handed over, or dropped and reset with `REFUSED_STREAM` (`server/src/listener/intake.rs`). Trailers are found in the bytes and
reserved before they are decoded. The same four connections now reach 56 MiB, and 115 with few headers.

**The test.** `test_the_headers_of_a_client_with_a_key_keep_a_node_within_its_memory_limit` and `test_the_http2_requests_of_all_connections_share_one_bound`.
`test_a_small_node_takes_4096_requests_at_once_on_one_connection` guards the promise about bursts.

**The cost.** A node below about 2.5 GiB takes fewer than 16,384 streams: 4,096 with a dozen headers each up to 640 MiB, and about 7,000 at 1 GiB. One client can take them all.
Trailers that don't fit close their connection. Cheap searches were no slower: 3,500 to 3,830 a second on one core, against 3,240 to 3,640, in development builds.
