# C: A draft whose removal had failed kept purged content

**How it showed.** For a few seconds, a disk refused to sync and to remove files during a checkpoint. After a later purge, `erasing` named no node, but the document stayed in a `.draft` until a restart.

**Found by** a tester of the core.

**Cause.** A failed removal was only logged, and the last step of an erasure looked only for segments.

**Fix.** The folder knows which drafts are being written. That step removes all others, and partial copies too, or fails. This also covers drafts that an open couldn't remove.

**Test.** `an_erasure_removes_the_files_that_could_not_be_removed_before`.

**Cost.** One more listing of the folder for each pass of erasure. A draft or a partial copy that can't be removed holds the erasure up, as a segment does.
