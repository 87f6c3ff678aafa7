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

**What stayed open.** For its first goal an overload looked like a burst, which must be served. [A later change](../../cheap-searches.md) cured that.

**What was tried.** In that model, the late searches are those that are running when shedding begins, since the refusals then take the thread.
So the target for running searches was lowered as soon as the threads slow down, and the rest waited for admission. With 0.7 of the target from a
mean wait of 0.025 goals on, none was late, against 889. With half of it from 0.01 goals on, the cluster never counted as full and 19,000 were late,
so for the real runs that test was scaled too. A real node was not cured. One core was offered 1.5 times its rate for 8 s, on a quiet machine, in development builds:

| policy | runs | median answer, ms | served in time, a second |
|---|---|---|---|
| 0.3.0 | 12 | 520 to 1,697 | 2,078 to 3,092 |
| the same, with [smaller requests](../access/bug-d-headers-with-a-key.md), which raise the rate and so the offered load by about 7% | 3 | 1,139 to 1,868 | 1,910 to 2,796 |
| 0.7 of the target | 3 | 749 to 1,412 | 2,548 to 2,948 |
| half of the target | 3 | 578 to 1,111 | 2,761 to 2,976 |
| 0.7 of the target, and shedding after 0.3 goals | 3 | 571 to 999 | 2,739 to 3,306 |

The node's phases took only 230 to 450 ms of that, so most of the wait is in the connection, which the model lacks. The last row is best, but
would shed a burst that keeps the threads behind for a third of a goal. None was kept: the test would have passed while the bug remained.
