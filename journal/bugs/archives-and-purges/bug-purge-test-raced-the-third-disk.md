# The test of a purge looked for the content before every disk had it

**How it showed.** On a loaded machine `a_purge_reaches_every_disk_and_the_archive_and_changes_no_rerun` once failed at "the test can see the content", before it had purged anything.

**Cause.** It has not been seen again, so this is from reading. The test looked at all three disks once. But a write waits for only two of them, and a search or a backup for one. A look also lists the files
before it reads them, and so can miss content that moves from a part to a checkpoint, or into a merged file, in between. The product promises neither.

**Fix.** The test waits until every disk shows the content. It then asserts the same of the archive, and of the copy of the stopped node's disk, which it never did before and which no longer changes.
