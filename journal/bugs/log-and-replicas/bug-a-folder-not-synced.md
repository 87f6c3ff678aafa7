# A: A new folder was not synced again after a failure

**How it showed.** It was found by reading. If the sync of a new folder's parent failed, the next write found the folder and
went on, so a power loss could take it with all that had been confirmed in it.

**Fix.** The empty folder is removed when that sync fails, so the next write makes and syncs it again.

**Test.** `a_new_folder_is_synced_again_after_a_failure`. **Cost.** None.
