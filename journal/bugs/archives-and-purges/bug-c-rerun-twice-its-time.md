# C: a rerun after a purge got its time twice

**How it showed.** By reading.

**Cause.** After a purge a rerun searches a second time, and that attempt got the whole `timeout_ms` again.

**Fix.** The second attempt gets only the time that the first has left.

**Test.** `a_rerun_that_meets_a_purge_gets_its_time_only_once` checks, in simulated time, the function through which both
searches and reports make their attempts.

**Cost.** None.
