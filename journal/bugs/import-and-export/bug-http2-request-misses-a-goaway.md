# A request over HTTP/2 waited out its timeout behind a proxy

**Found by** a model that tested the clients, behind nginx with `keepalive_requests 5`.

**How it showed.** Now and then a request on the shared connection waited for its whole timeout, and was then repeated.

**Cause.** A proxy may send GOAWAY and later answers in one piece. The library then fails on the frame after it and drops all that the piece had, the GOAWAY too. Only the request that was reading learns of that, and the next reads on while the proxy lingers. A small server shows this every time. A run of 20 s behind nginx did not show the wait, so it may have had another cause as well.

**Fix.** What is read from a shared connection ends with its GOAWAY, so every request on it fails at once and is sent again.

**Test.** `test_no_request_waits_out_its_timeout_on_a_connection_that_a_proxy_has_ended`.

**Cost.** Each frame is copied once more.
