# With HTTP/2, Python lost the answer of a drop behind a proxy

**How it showed.** A drop that nginx answered after a graceful GOAWAY was an unknown outcome. A cut TLS connection raised errors of `anyio` and `ssl`, with no retry.

**Found by** a model that tested the clients.

**Cause.** httpx gives up all streams at a GOAWAY, and passes on the errors of the layers beneath it.

**Fix.** A change without an idempotency key goes over HTTP/1.1, if the address speaks that. Otherwise it gets a connection of HTTP/2 to itself, from which the client takes the GOAWAY frames out before httpx sees them.
So does a thread's next request after it has lost an answer, since a model that tested this cure saw searches and writes fail on every try.
On a shared one that would send new requests where nobody reads them, and all those can be sent again anyway. Those errors are `NoAnswer`.

**Test.** `test_a_client_of_http2_sends_over_http1_what_it_cannot_repeat` and `test_a_cut_beneath_http2_is_no_answer`, and `test_python_reads_the_last_answer_of_a_connection_that_a_proxy_ends`.

**Cost.** One more request, and one more connection. Behind a proxy that speaks only HTTP/2, each such change opens three.
