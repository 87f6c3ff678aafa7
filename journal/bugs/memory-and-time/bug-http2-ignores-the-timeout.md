# Over HTTP/2, a search waited for another request's timeout

**How it showed.** Beside a term report with a deadline of 30 s, a search with `timeout_s=3` took 32.5 s to leave a paused node.

**Found by** a model that tested the clients.

**Cause.** httpcore times only the stream that reads from the connection. The others wait for its lock without a limit.

**Fix.** Each request on the shared connection has its own timer, which begins anew when it has been sent and with each piece of its answer.

**Test.** `test_http2_fails_over_beside_a_report_with_a_long_deadline`.
