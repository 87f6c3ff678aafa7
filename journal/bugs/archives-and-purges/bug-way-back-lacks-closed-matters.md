# The last release could not restore a closed matter whose holds had changed

**Found by** a model that tested the archives.

**How it showed.** After a hold and any backup, the matter's only copy was of version 5, so the way back from an upgrade lacked it.

**Cause.** Each record put a stub in the place of the old manifest, although the backup itself had not changed.

**Fix.** While an earlier release's backup stays closed in its folder, its manifest stays too, and its ending's file gets the new holds. A drop or a promotion still puts the stub there.

**Tests.** `test_the_way_back_has_the_closed_matters`

**Cost.** One more read for each look at such a folder.
