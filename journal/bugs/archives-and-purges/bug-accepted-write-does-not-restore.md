# A write that a node had accepted didn't restore under the same limit

**How it showed.** After a patch by filter with a value of 1.1 MB, an archive of 0.4 MB needed 4 GB of memory to restore. Under 256 MiB, so little as a patch of 200,000 documents with a short value, or one write of 300,000 deletes, was accepted and didn't restore.

**Found by** a model that tested the archives. The smaller cases came from a search for the largest write of each kind that a node takes.

**Cause.** There were three. A block ended at a weight of 1 MiB that included the edit, and a page of history counted the edit for each patch, so nearly every patch got a copy of its own. The restoring node reserved for all those copies. And it kept its reservation for the decoded changes while its replicas asked for theirs, although only the parts were left by then.

**Fix.** Blocks and pages count a shared edit once. If a batch's blocks still repeat 4 MiB of edits, as those of 0.7.0 may, the command encodes it anew with each edit once. The node gives the reservation back once it has made the parts. If it can't have its usual estimate for a write, it takes the lower one with which writes are admitted.
Under 256 MiB, the largest accepted write that was tried of each kind now restores, at a peak within 25 MiB of the write's own: 400,000 deletes or purges, 190,000 bare upserts, 6,000 vectors, 200,000 short patches, and 100,000 patches with 1.1 MB.

**Test.** `tests/test_large_restores.py`, with an archive that 0.7.0 wrote.

**Cost.** The archive's format is unchanged. A node of 0.7.0 refuses a batch that was encoded anew, so the node at `--url` must be upgraded for one. Such a batch goes through the command. A write is still never divided, so a restore on fewer nodes may need more memory on each.
