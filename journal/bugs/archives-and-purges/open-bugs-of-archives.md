# Bugs of archives and receipts that stay open

A model that read the journal listed these.

## No fix is possible

**A seal from before version 4 doesn't say which snapshots an earlier restore lost.** After its restore, those are answered from the history that it has. The seal and the writes are
the same as those of a collection that was idle at those numbers. So any rule that refused them would also refuse true receipts, and no test could pass.

**`verify` can't decide some receipts of retired keys.** With an archive that lacks the keys' ends, or a list from before a forgotten rotation, a forgery and a true receipt
have the same evidence. The verdict is `VERIFIED ONLY IF`, which names its condition and has an exit code of its own. It is true of both.
