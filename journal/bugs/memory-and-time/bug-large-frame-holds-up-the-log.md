# A large frame on a slow link got other requests refused with `no_quorum`

**How it showed.** Once it [no longer tried again](bug-tests-that-tried-again.md), `test_a_large_frame_gets_through_a_slow_link` failed in 2 of 12 runs. One node waited 3.5 s for the log, while the other sent it a search of 2.4 MB.

**Found by** that test.

**Cause.** The log's calls share a connection with the frames of searches, and waited behind megabytes in its buffers.

**Fix.** While a backlog of frames is moving to or from a peer, the log's calls take the connection for parts.

**Test.** `test_a_large_frame_on_a_slow_link_does_not_hold_up_the_log`.

**Cost.** That connection may have to be opened first. A call that was already behind the frame still waits for its timeout.
