# A4: One old disk revived former voters

**How it showed.** A voter on an old image, a former voter and a replaced former voter made a recovery quorum of the
founding group.

**Cause.** A node stopped updating its mark when it lost its vote.

**Fix.** Every node keeps [the marks](../../../docs/explanation/safety/voters.md#the-marks) up to date, and tells a recovering
node of the latest voters that it knows.

**Tests.** `former_voters_remember_who_votes_now`.

**Cost.** That of A2.
