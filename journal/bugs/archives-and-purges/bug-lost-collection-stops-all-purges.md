# The kept files of a lost collection kept every purge from ending

**How it showed.** A force lost the creation of a collection, whose files the nodes kept. From then on `erasing` named those nodes after any purge of any collection, until an operator deleted the files.
Kept files from before cluster version 5, which name no collection, did the same.

**Found by** a model that read the documents.

**Cause.** No purge reaches such files, and the node took them to hold anything.

**Fix.** It asks every shard for the ids of its new purges, and looks those up in the files. If it finds none, the purges are done there.

**Test.** `test_a_purge_ends_beside_the_files_of_a_collection_that_the_log_has_lost`.

**Cost.** A node with such files reads them after each purge.

**What is left.** If the files do have a purged id, the content stays and `erasing` names the node. The test's second case is expected to fail.
Only the log knew the lost collection's name and holds. It may have been the same matter, loaded again since, or another with the same document and a hold on it.
The files are the same in both histories. P54 wants the content erased in the first, and P13 and P56 want it kept in the second, so only the operator can decide.
[Files from before version 5](bug-purge-misses-old-kept-replicas.md) have an entry of their own.

To write the name and the holds into the files would not settle it either: a node may have been cut off before the hold was placed.

To refuse every purge until the operator has decided was considered, and not built. It would leave the document searchable, where today it is erased from all that is served and `erasing` names the rest. Neither way reports an erasure that has not happened.
