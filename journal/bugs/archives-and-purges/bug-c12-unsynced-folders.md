# C12: commands did not sync their folders

**How it showed.** A loss of power brought purged text back into an archive, and took away an export and a new cluster's
`authority.key`.

**Cause.** Files were synced, but not the folders in which they were renamed, deleted or made.

**Fix.** `backup`, `export` and everything that writes a cluster's folder sync those folders, and the parents of new
ones.

**Test.** `test_what_a_command_has_done_outlasts_a_loss_of_power`, which needs root.

**Cost.** One more sync for each file.
