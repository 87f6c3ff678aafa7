# D9: strangers could fill the ordinary log

**How it showed.** Requests with a wrong method and no key wrote about 1 MB a second to the log.

**The cause.** A refusal's level followed from its code and route, and this one came before the key was looked at. An unknown key on a node
without a quorum was logged too.

**The fix.** Whatever is refused before its caller has been identified is logged only at level `debug`.

**The test.** `test_strangers_leave_nothing_in_the_ordinary_log` in `tests/test_strangers_and_audit.py`.

**The cost.** Such refusals show only in the metrics.
