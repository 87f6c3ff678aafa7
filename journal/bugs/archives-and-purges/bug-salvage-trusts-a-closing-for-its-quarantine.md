# A salvage gave purged text from a closed matter's quarantine

**Found by** a model that tested the operator's tools.

**How it showed.** A disk was put back after a force, a purge and a closing, or 0.9.0 had closed the matter before the purge reached a quarantine. A salvage wrote the purged document, and said that it had withheld none.

**Cause.** [The cure before](bug-salvage-withholds-a-closed-matters-quarantine.md) took a node's record of the closing as proof that its quarantine had been erased. That holds only for files that were there at a closing under version 8.

**Fix.** A node records in the file `erased` which purges it has carried out in its whole quarantine, and forgets that before a start quarantines more. A salvage believes only that file.

**Test.** `test_a_salvage_gives_no_purged_text_from_a_closed_matters_quarantine`, which also demands the lost write if the disk returned in time.

**Cost.** One small synced file for each purge, on nodes with a quarantine. A disk that is too full for it has its quarantine withheld.
