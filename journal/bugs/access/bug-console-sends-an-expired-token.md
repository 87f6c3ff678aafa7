# The console sent an expired token while it renewed it

**How it showed.** A tag that was saved during a renewal got a 401, and was not stored.

**Found by** a model that tested the clients.

**Cause.** A renewal first puts off the time of the next one, so other requests saw none due, and didn't wait.

**Fix.** Every request waits for a renewal that is under way.

**Test.** `test_a_request_waits_for_the_token_that_another_is_renewing`.
