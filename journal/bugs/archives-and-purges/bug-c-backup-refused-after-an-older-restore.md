# C: Honest backups were refused after a restore in which 0.4.0 had a part

**How it showed.** The archive had a retired key. After such a restore, every backup into it was refused as another history. No release had this.

**Found by** a tester of [the cure that caused it](bug-c-backup-forgets-signing-keys.md).

**Cause.** 0.4.0 drops `key_ends`. That the cluster knew nothing of the key was taken for a lost retirement.

**Fix.** The backup is refused only if the new seal says that the key is in use.

**Test.** `a_cluster_that_has_restored_no_ends_may_go_on_with_an_archive_that_has_them`.

**Cost.** As in 0.5.0, such a backup replaces the archive's ends with ones that know less.
