# A fault run gave up before its first fault

**Found by** the project's CI, on a machine with six times as many busy threads as cores.

**How it showed.** `test_an_upgrade_amid_faults_keeps_the_promises` could not create its third collection on nodes of 0.9.0: `no_quorum`.

**Cause.** Their leader was late, and was being replaced. The load's set-up alone took a retryable refusal for the end.

**Fix.** It sends the creation again for up to a minute, as its drills do. The faults, the load and the checks are the same.

**Test.** None of its own.
