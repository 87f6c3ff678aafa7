# A backup's late deletion broke the next one

**How it showed.** It was found by reading, and then staged. Two backups to S3 both succeeded, and the archive lacked two files until a third.

**Cause.** A backup lists the files before it replaces the manifest, and then deletes those that it doesn't need. We thought that this kept a later backup's files safe.
But a file is named by its content. A backup that had been overtaken, and began anew because of a purge, wrote one of its leftovers again while the winner was about to delete it.

| option | verdict |
|---|---|
| Read the manifest before each deletion | The deletion can still come just before the other's manifest. |
| End by checking that the manifest is still one's own and has all its files, or else back up again | Built in `5c176c5d`, and removed. If the backup that should notice was killed first, the file stayed missing. |
| **In an object store, end each file's name with a random number** | Chosen. No backup writes a name that another has listed. It adds one optional field to the manifest. |

**Test.** `test_a_backup_that_deletes_anothers_leftovers_late_leaves_the_archive_whole`
