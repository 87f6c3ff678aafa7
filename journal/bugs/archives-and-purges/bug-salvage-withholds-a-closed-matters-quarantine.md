# A salvage withheld the only copy of lost writes

**How it showed.** Quarantined writes were all called purged once their matter had had a later purge and was closed. Neither remedy in the message worked.

**Found by** a model that tested the archives.

**Cause.** Their history ends before the purge, although that had reached them.

**Fix.** A closing waits for its purges to reach the quarantines. So quarantined files beside their own node's record of the closing were given, which [trusted too much](bug-salvage-trusts-a-closing-for-its-quarantine.md). The message also says how to get any others.

**Test.** `test_quarantined_writes_are_salvaged_after_their_matter_is_closed`.

**Cost.** After a drop they are still withheld, until the file `ended` is moved aside.
