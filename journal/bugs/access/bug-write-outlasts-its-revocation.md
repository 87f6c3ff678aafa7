# A write in a paused node outlasted its key's revocation

**How it showed.** A node was paused between a write's parts and its commit. The key was revoked, and the document corrected. The write then overwrote that.

**Found by** a model that tested the core.

**Cause.** The key was checked once, before the write began.

**Fix.** The commit of a write or a purge names its key, or its person's grant, and the log refuses it once that has been revoked or changed.

**Test.** `a_commit_is_refused_once_its_key_or_grant_has_gone`.

**Cost.** About 50 bytes in each such commit.
