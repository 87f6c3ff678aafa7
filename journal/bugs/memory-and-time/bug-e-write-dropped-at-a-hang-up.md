# E: a write that had been sent whole was dropped if its client hung up at once

**How it showed.** Of 100 HTTP/1.1 writes of 24 kB whose clients closed within 2 ms, 38 never took effect. None had been acknowledged, and none took effect in part. 0.4.0 does the same.

**The cause.** No reset was involved. A write gets a task of its own only after its key has been checked, its audit line written, and its body read and parsed. The HTTP library
read on to the end of the stream meanwhile, and then dropped the request.

**The fix.** The library no longer looks for the end of the stream during a request. The node's [own watch](bug-e21-unnoticed-hang-up.md) does that alone, and leaves out writes, patches and purges.
One whose body is cut short still fails when that is read.

HTTP/2 needed [a fix of its own](bug-e-http2-write-dropped-at-a-hang-up.md).

**The test.** `test_a_write_that_was_sent_whole_lands_although_its_client_hangs_up_at_once`.

**The cost.** An HTTP/1.1 search runs for up to 200 ms after its client has gone. A waiting write keeps its connection after a hang-up, as if its client had stayed, and its audit line has its real status instead of 499.
