# A promoted site's backup hid that the last writes were elsewhere

**How it showed.** A force lost a write and a closing into a separate archive. The next backup succeeded, and replaced the ending that named that archive with the outdated copy.

**Found by** a model that tested the archives.

**Cause.** The check of lost stretches had just been removed, and a record's owner was asked nothing about writes elsewhere. The model of ownership exempted an owner too, and now fails without this fix.

**Fix.** An owner whose log has lost that ending is refused like any other cluster, until it restores those writes or gives `--take-over`.

**Test.** `test_a_backup_after_a_force_keeps_the_record_that_the_last_writes_are_elsewhere`.

**Cost.** It is refused even if the force lost only a later hold of that matter.
