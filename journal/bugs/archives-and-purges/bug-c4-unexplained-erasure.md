# C4: a restore took an erasure that no purge explains

**How it showed.** A client that used the routes could restore an erased version without its purge. Searches then left
the document out, and a fetch of it ended the node.

**Cause.** Only the command checked this, and the index took a version for erased only if it found the purge.

**Fix.** Before it commits an archive's last writes, the node checks them and, from version 4 on, asks each shard for an
erasure that they don't explain. For collections that are stored already, a search or fetch that needs such content is
`snapshot_purged`, and a backup fails and names the id to purge.

**Test.** `test_a_node_opens_no_restore_with_an_erasure_that_no_purge_explains` and
`an_erasure_that_no_purge_explains_fails_the_reads_that_need_its_content`.

**Cost.** The last step of a restore waits for the replicas to apply the others. The first search of a segment looks up
each of its erased ids, and a fetch looks its id up once more in segments with purges.
