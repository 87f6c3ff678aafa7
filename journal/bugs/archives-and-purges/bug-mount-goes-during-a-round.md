# A backup wrote beneath its mount point when that went during a round

**Found by** the timer's test, on a busy machine.

**How it showed.** A collection's folder and a record appeared beneath the mount point. With the loss staged at each request of a round, runs and the file of renewals did too.

**Cause.** The check for the root read through the store's library, which resolves a link once, while writes follow the path each time. The renewals were written without a check.

**Fix.** The check reads by the path that writes take. It also comes before the renewals, and once more after a collection's folder is made, since no file of a collection can be written without that folder.

**Still open.** A mount that goes between the check and the very next call can leave an empty folder, the renewals, or a record of the root, such as the copy of keys and grants. No test can stage that from outside. Writing through a handle of the root's folder would close it.

**Test.** `test_a_timer_writes_nothing_while_its_mount_is_gone`.

**Cost.** One more read of a small local file for each collection that has changed, and one for each round's renewals. It was not timed.
