# E: Writes were refused for seconds after a cut had healed

**How it showed.** In a cluster that was mixed with `bcd56c1`, three writes got `shard_unavailable` shortly after links had been cut and healed. We staged it on four nodes:
the coordinator's packets to two replicas were dropped for four or five seconds, and a write was sent just after that had ended. It failed in 7 of 10 rounds with `bcd56c1`, and in 1 of 10 with 0.3.0.

**Cause.** TCP backs off during a cut, so a connection stays stuck after it, until its ping has gone unanswered for four seconds. Every call on it then fails. `bcd56c1` never
repeated a call to store parts. [Release 0.3 did](bug-e-store-after-a-broken-connection.md), but only if it failed within 2.5 s, and this takes up to four.

**Fix.** The call is made once more whenever it has failed before its time was up (`replication/src/write/mod.rs`). None of 20 rounds then failed.

**Test.** `a_connection_that_is_found_dead_late_gets_no_write_refused`.

**Cost.** If a majority of a shard's replicas really are cut off, the refusal can come one more try later, which is 3 to 5 s. The first write after a healed cut may still wait for up to four seconds.
