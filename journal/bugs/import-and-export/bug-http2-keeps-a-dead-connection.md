# The Python client kept a dead connection of HTTP/2

**Found by** a model that tested the clients.

**How it showed.** A firewall forgot one connection. With `http2=True` and one URL, every retry used it again, and the call failed beside a healthy cluster. Version 0.7.0 didn't have this bug.

**Cause.** Our own timeout, which also covers requests that wait behind another, cancelled the read before httpcore could mark the connection as broken.

**Fix.** After a timeout, new requests get new connections. The old ones close when their last request ends.

**Test.** `test_a_connection_that_has_gone_silent_is_replaced`.
