# A repeated encryption succeeded although the plain files were still there

**How it showed.** On a store that refuses deletions, `backup --recipient` failed rightly. The next backup said "encrypted", and called the plain files unneeded.

**Found by** a model that tested the operator's tools.

**Cause.** Only the backup that changed the recipients knew that the old files had to go.

**Fix.** That backup stores their names before it replaces the manifest, and the list is deleted after them. A plain leftover is also known by its first bytes. The list is needed because an `age` file doesn't name its recipients.

**Test.** `test_backups_fail_until_the_files_that_an_encryption_replaced_are_deleted`.

**Cost.** Each backup fails until those files are gone, although it saves the new writes.
