# Bugs of archives and receipts that stay open

A model that read the journal listed these. Those with a test were then staged on real processes. The tests are in `tests/test_archive_known_issues.py`, and are expected to fail.

## No fix is possible

**A seal from before version 4 doesn't say which snapshots an earlier restore lost.** After its restore, those are answered from the history that it has. The seal and the writes are
the same as those of a collection that was idle at those numbers. So any rule that refused them would also refuse true receipts, and no test could pass.

**`verify` can't decide some receipts of retired keys.** With an archive that lacks the keys' ends, or a list from before a forgotten rotation, a forgery and a true receipt
have the same evidence. The verdict is `VERIFIED ONLY IF`, which names its condition and has an exit code of its own. It is true of both.

## No fix has been tried

**A scope beyond 131,072 chains gets no root,** so its receipts can't go into a package. The chains are in the cluster state, which must stay bounded. To refuse the write would
stop collections that have many scopes and disclose none. A cure would keep the chains on the shards.
Computing the root from the scope's history needs no new format, but would read all of that for each search after a write.
A root that is signed only for a package would let its maker choose the documents after a dispute began.
