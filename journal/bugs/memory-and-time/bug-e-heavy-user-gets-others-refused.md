# E: one user's deep searches got other users refused

**How it showed.** Beside one user with 300 searches for the top 10,000 in flight, up to 11% of the others' searches were refused.

**The cause.** That user's queue counted as everybody's, and each refusal started shedding for all, so the others could no longer wait out a burst.

**The fix.** Admission keeps its signs of an overload twice: for all users, and for those who have had at most twice the typical CPU time. The
latter are judged only by their own. So is a user with fewer than three searches in flight: one costly search made an ordinary user count as heavy, and with one
in fifty costly, 73 of about 12,000 were still refused.

**The test.** `a_user_with_300_deep_searches_in_flight_gets_nobody_else_refused` in `scheduler/src/admission/clients.rs`. Before, 229 of about 12,000 were refused at
0.8 of the core's rate. Runs of `benchmarks/load.py` on a busy machine varied too much to confirm it: both programs missed from 0 to 31%.
On a quiet machine, with four cores for the load generators, the bug didn't show: in six runs each at 0.5 R, `bcd56c1` missed none of the other users' searches, with a p99 of 259 to 453 ms.
The mended program missed none in four runs, and 0.06% and 0.75% in two, with a p99 of 191 to 799 ms. So only the simulation shows a gain.

**The cost.** A burst that the heavy user's shedding used to cut short is now waited out, so some of its searches are late and not refused.
