# Any backup stranded an interrupted restore

**How it showed.** After the source's next backup, even one of no files, `restore` said that the collection "is not a restore of this archive". The hold that it had restored then refused the drop.

**Found by** a model that tested the archives.

**Cause.** The log compared the whole origin, which differs in each seal.

**Fix.** From cluster version 6 on, a later seal of the same collection becomes the goal of the unfinished restore (`extend_restore`). The writes so far stay, and the next batch must continue their hash chain. The seal brings its attributes, holds, keys and lost snapshots. No hold is released.
Beginning anew would have been simpler, but a restore that takes longer than the time between backups could then lose all its work at each interruption.

**Test.** `test_an_interrupted_restore_goes_on_after_a_backup`, and the test after it.

**Cost.** It needs version 6. A hold that the source has released meanwhile must be released in the copy too.
