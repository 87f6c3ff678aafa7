# E: a node that is refused a thread aborts

**How it showed.** With the limit on processes at 0, the first piece of bulk work panicked.

**Cause.** tokio panics if it is refused a thread for a pool that has none, and the pool for bulk work lost its threads after ten idle seconds.

**Fix.** A node starts that pool's threads when it starts, and keeps them. Work then waits for a thread that exists.

**Test.** `bulk_work_goes_on_when_the_system_refuses_threads`.

**Cost.** Two or three idle threads.
