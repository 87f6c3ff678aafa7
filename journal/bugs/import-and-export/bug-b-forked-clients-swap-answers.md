# B: After a fork, the Python client returned another process's answer

**How it showed.** A script used a client, and then a `multiprocessing.Pool`. In half the runs a search returned the hits of another, with no error.

**Found by** a tester of the clients.

**Cause.** The children inherited the open connection, and read each other's replies. With HTTP/2 they waited for a thread that they didn't have.

**Fix.** Each process makes connections of its own.

**Test.** `test_forked_processes_get_their_own_answers`.

**Cost.** None.
