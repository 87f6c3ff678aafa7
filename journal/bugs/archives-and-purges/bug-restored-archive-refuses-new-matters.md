# New matters were not backed up into a restored, encrypted archive

**How it showed.** If the archive had a closed or dropped matter, each new one needed `--recipient`, for good.

**Found by** a model that tested the operator's tools.

**Cause.** A new matter took the others' recipients only if its cluster had signed every other manifest, and those are never sealed again.

**Fix.** All must agree on the recipients anyway, so one manifest of this cluster is enough, and so are the root's recipients if the log has them.

**Test.** `test_new_matters_take_the_recipients_of_a_restored_archive`.

**Cost.** None.
