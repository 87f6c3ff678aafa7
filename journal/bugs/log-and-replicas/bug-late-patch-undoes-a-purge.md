# A late patch by filter undid a purge

**Found by** a model that read the guard against late requests.

**How it showed.** A patch waited inside a node, while its document was purged and written anew without the attribute. The patch then gave it the purged value.

**Cause.** The guard's list of the routes that change documents lacked `/patch`. That route noticed only a purge after its choice of documents.

**Fix.** It is in the list. Only a restore is left out, since nothing can be purged during one.

A model that tested this found large patches refused for unrelated purges, once they had filled the window of recent ids. So the guard stops a patch only for a purge that the window still has: see `test_a_slow_patch_outlasts_a_million_changes_and_a_purge_of_other_documents`.

**Test.** `test_a_late_patch_by_filter_undoes_no_purge`.

Another found that a purge which had left the window then went unnoticed. So the patch asks the shards about all purges since its arrival: see `test_a_late_patch_undoes_no_purge_behind_a_million_changes`.
