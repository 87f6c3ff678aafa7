# The asynchronous client sent a drop twice

**How it showed.** After a lost answer, `AsyncClient.drop_collection` dropped a new collection of the same name, and `release_hold` lifted a new hold.

**Found by** a model that tested the clients.

**Cause.** aiohttp sends a PUT or DELETE again by itself if the connection ends before the answer.

**Fix.** A middleware turns aiohttp's errors into ours before its loop sees them. httpx repeats only what an HTTP/2 server has said that it never began.

**Test.** `test_the_asynchronous_client_sends_no_change_again_behind_its_back`.

**Cost.** It needs aiohttp 3.12. A drop on a connection that the node has just closed is now `OutcomeUnknown`, as with the blocking client.
