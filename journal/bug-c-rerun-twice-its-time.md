# C: a rerun after a purge got its time twice

**How it showed.** By reading.

**Cause.** After a purge a rerun searches a second time, and that attempt got the whole `timeout_ms` again.

**Fix.** The second attempt gets only the time that the first has left.

**Test.** None: it needs a first attempt that is slow and then meets the purge, and we found no way to stage that without
depending on the clock.

**Cost.** None.
