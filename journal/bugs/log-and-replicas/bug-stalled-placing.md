# A slow copy of a hold's placing revived it after its release

**Found by** a model that recorded requests under faults.

**How it showed.** A copy went through a node with slow links, while the other copy and a release were acknowledged.

**Cause.** The node checked the request against the state that it had read, and the log took the command whatever had come since.

**Fix.** From version 8 the command carries the request's date, and the log compares that with the released placing.

**Test.** `a_stalled_copy_of_a_placing_revives_no_hold`
