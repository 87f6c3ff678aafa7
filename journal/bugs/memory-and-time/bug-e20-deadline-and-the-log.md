# E20: `timeout_ms` didn't cover the wait for the log

**How it showed.** On a node that had started without a quorum, a search with a deadline of 0.1 s failed after 6 s.

**Cause.** A node that doesn't know a key reads the log before the body, and the deadline is in the body. Reruns and searches
by a sentence also read the log before their clock started.

**Fix.** If the log takes over 20 ms to identify a key, the node looks into the body for its `timeout_ms` meanwhile, and the
time that was spent counts (`server/src/auth/deadline.rs`). The handlers' own waits for the log run under the deadline too.
A rerun now confirms its key as a search does, by its own read of the log, and so has no `begun` line in the audit log.

**Test.** `a_deadline_covers_the_wait_for_the_log`.

**Cost.** Strangers can make a node hold 64 bodies of 64 KiB while its log is slow. A search with an unknown key whose body is
larger, or that finds those places taken, has no known deadline. It is refused as `no_quorum` as soon as the node isn't ready.
