# The guide named only two of the four status routes that aren't audited

**How it showed.** `/v1/cluster/usage` and `/v1/cluster/replicas` got no audit line.

**Found by** a model that tested the guards.

**Cause.** They were added as status routes, and the guide was not updated. A node refuses a request that it can't record, and an operator needs these two most when a disk is full. They show no document.

**Fix.** The guide names them. The program is right.

**Test.** The sentence in docs/guides/access.md is the whole change.
