# Bugs of archives and receipts that stay open

A model that read the journal listed these. Those with a test were then staged on real processes. The last of those tests is in `tests/test_dropped_restores.py`.

## No fix is possible

**A seal from before version 4 doesn't say which snapshots an earlier restore lost.** After its restore, those are answered from the history that it has. The seal and the writes are
the same as those of a collection that was idle at those numbers. So any rule that refused them would also refuse true receipts, and no test could pass.

**`verify` can't decide some receipts of retired keys.** With an archive that lacks the keys' ends, or a list from before a forgotten rotation, a forgery and a true receipt
have the same evidence. The verdict is `VERIFIED ONLY IF`, which names its condition and has an exit code of its own. It is true of both.

## A fix has failed

**A scope beyond 131,072 chains gets no root,** so its receipts can't go into a package. The chains are in the cluster state, which must stay bounded.

Computing such a scope's chains from its history on the shards gave roots that verified, with no new format. But a search of 5 ms then took 150 ms in a scope of 20,000 documents, and 1.5 s in one of 200,000.
So each node kept the chains that it had computed, and brought them up to date from links that the commits carried. That held beside writes, a split and a restart.

A model that tested it found it worse than the bug. The shards give a history by id, and a chain needs it by write, so all of a scope's events had to be in memory.
With a limit of 512 MiB, a scope of 400,000 patched documents could not be searched at all, and each try got other collections' writes refused. So it was undone.

A cure must read a scope in the order of its writes, or keep the chains on disk. To refuse the write would stop collections that have many scopes and disclose none.
A root that is signed only for a package would let its maker choose the documents after a dispute began.
