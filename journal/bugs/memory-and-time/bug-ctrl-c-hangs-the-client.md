# Ctrl-C could hang the blocking client for ever

**How it showed.** After one of some hundred interrupts, the next call never returned.

**Found by** a model that tested the clients.

**Cause.** `KeyboardInterrupt` can come between the taking of a lock and the block that frees it. Three locks lay on the caller's path: those of httpcore's pool, of the cookie jar, and of the future that HTTP/2 waited for.

**Fix.** A pool is lent to one thread, so its lock is taken out, through a private attribute. Dropping the pool is not enough, since its own clean-up takes the lock. A pool is also dropped after a failure. Cookies are not read. HTTP/2 waits on a `SimpleQueue`.

**Test.** `test_a_client_works_after_ctrl_c_wherever_that_finds_a_lock_taken` interrupts a call after each taking of a lock in turn.

**Cost.** Over HTTP/1.1 a balancer's cookies are not sent back, as with the asynchronous client.
