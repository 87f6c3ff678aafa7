# D: honest clients of a burst were cut off

It was caused by the first fix of [D3](bug-d3-strangers-take-memory.md).

**How it showed.** Up to 14 of a burst of 3,000 honest clients were cut off.

**The cause.** They filled the lobby to the brim, so the first bytes of one evicted another.

**The fix.** Newcomers fill only half of it with their seats, and only what they have sent counts against them.

**The test.** `test_a_burst_of_clients_that_is_larger_than_the_lobby_is_served`.
