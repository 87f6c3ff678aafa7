# C: a purge was abandoned if its client hung up

**How it showed.** A write goes on in that case, and a purge did not.

**Cause.** It ran in the request's own task.

**Fix.** It has a task of its own, as writes have.

**Test.** `a_purge_goes_on_to_its_end_when_its_client_hangs_up`.

**Cost.** None.
