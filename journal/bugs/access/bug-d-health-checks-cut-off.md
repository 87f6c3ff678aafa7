# D: health checks lost their HTTP/2 connection

It was caused by the first fix of [D3](bug-d3-strangers-take-memory.md).

**How it showed.** Health checks, which have no key, were cut off after 4,000 requests on one HTTP/2 connection.

**The cause.** A stranger was charged for each request, and the charge never fell.

**The fix.** Answered requests are refunded.

**The test.** `test_health_checks_can_keep_their_http2_connection`.
