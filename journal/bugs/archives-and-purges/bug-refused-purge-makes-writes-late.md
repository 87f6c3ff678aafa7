# A refused purge of a scope made writes late

**Found by** a model that recorded requests under faults.

**How it showed.** A purge got `conflict` for its shared documents. Earlier writes into the scope were then refused as older than a purge that had never happened.

**Cause.** The cure for late writes recorded the purge before its listing, and so before its checks.

**Fix.** The purge lists and checks, records itself, and lists again only if a write has come between. One that is refused only the second time still leaves its record, and so does a replacing load that is refused after it has confirmed marks. A resend with the new position passes.

**Test.** `test_a_refused_purge_of_a_scope_makes_no_write_late`

**Cost.** Beside writes to its collection, the scope is listed twice.
