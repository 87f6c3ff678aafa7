# A force that lost a finished split lost the whole collection

**How it showed.** The forced log named the old shards, which had been deleted. All were `lost`, although the new shards' files had every version. A salvage got the documents out, but no snapshot and no receipt.

**Found by** a model that read the documents.

**Cause.** A rebuild looked only at kept files of the shard itself.

**Fix.** It also looks for a kept folder of each of the shard's children, and merges their writes by number. It first computes the parent's hash chain from them, and uses only the writes up to a link that the log has.
If the children are on several nodes, the operator copies them to one, as for a shard that has moved.

**Test.** `test_a_force_that_loses_a_finished_split_keeps_the_history`.

**Cost.** Such a rebuild reads the children twice.
