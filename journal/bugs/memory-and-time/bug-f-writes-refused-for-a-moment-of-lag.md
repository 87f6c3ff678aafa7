# F: writes are refused for a moment of lag

**How it showed.** `purges_get_no_other_write_refused` failed with `overloaded` under the small limit on lag, and had been given the usual limit instead.

**Cause.** A replica refused a write the moment that it had too many to apply, although one late thread is enough for that.

**Fix.** The write waits up to 250 ms for the replica to catch up. The test has its small limit again.

**Test.** `a_write_waits_for_a_replica_that_lags_only_for_a_moment`.

**Cost.** A replica that really is overloaded says so 250 ms later.
