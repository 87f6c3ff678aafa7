# E23: an overload on one HTTP/2 connection was answered late

**How it showed.** At 1.5 times a node's rate of cheap searches, the median answer took over two seconds, and a sixth to a half of the rate was served in time.

**The cause.** The async thread was the bottleneck. A decoded request waited about 300 ms for it before any clock began, and once the connection's
4,096 streams were in use, the rest waited in the client. Admission saw less than a goal's work. Allowing 16,384 streams did not help.

**The fix.** Each request's wait for its first poll is measured, and counts in the phase `admission`. If the mean is over a twentieth of the goal for
a whole goal, or while shedding, only 0.15 goals' worth of searches run and the rest are refused (`scheduler/src/admission/threads.rs`).
On a busy machine, 58% to 98% of the rate was then served in time in fifteen runs, against 16% and 45% in two of bcd56c1 among them.

**The test.** `searches_are_refused_once_they_keep_waiting_for_an_async_thread` in `scheduler/src/admission/clients.rs`.

**The cost.** The first second of such an overload is not refused, and on that machine its backlog kept the median at 0.5 to 1.6 s.
So many searches are still late. A burst that keeps the async threads behind for over a goal is now shed.

**Still open.** For its first goal an overload looks like a burst, which must be served. `an_overload_of_the_async_threads_is_refused_from_its_start`
shows the late answers in a model, and is expected to fail.
