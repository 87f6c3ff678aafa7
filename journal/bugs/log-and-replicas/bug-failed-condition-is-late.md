# A failed condition was refused as late, and not as a conflict

**Found by** a model that tested the cure of [the guard's exception](bug-condition-turns-the-guard-off.md).

**How it showed.** A conditional write of a document that had been marked since got a retryable 429 on every try, and never `conflict`. 0.9.0 did that only after a purge.

**Cause.** After the guard's refusal the condition was checked once. But a first check leaves its verdict to the log, which a refused write never reaches.

**Fix.** After a refusal by the guard, the check is always one that asks the shards.

**Test.** `test_a_failed_condition_is_a_conflict_even_if_the_write_is_late`
