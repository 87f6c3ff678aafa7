# Threads that shared a Python client closed each other's connections

**How it showed.** A test that writes from 32 threads failed once with "Server disconnected without sending a response". We first suspected the node's listener.

**Cause.** httpcore 1.0 gives a request an idle connection, which stays idle until that thread begins to send. Meanwhile another thread can find it surplus or expired, and close it.
Of 15,000 writes from 32 threads that switched often, 15 failed, and the pool had closed exactly 15 connections that were in use. Nine failures were "Bad file descriptor".
So a thread could also go on with a descriptor that had become another connection's. We never saw a wrong answer from that.
Our Python client shared such a pool among threads too, and its retries hid the failures.

| option | verdict |
|---|---|
| No limit on idle connections, and no expiry | None of 15,000 failed. But the pool also closes an idle connection that is readable, and that check has the same race. |
| A pool for each thread | Uploads start a thread for each batch, so each batch would make a new connection. |
| Another library | It would change what users install, and the HTTP/2 client with it. |
| **Lend each request a pool that nobody else uses meanwhile** | Chosen. None of 15,000 failed. The tests' own client uses it too. |

**Test.** `test_threads_that_share_a_client_never_use_one_pool_of_connections_at_once`
