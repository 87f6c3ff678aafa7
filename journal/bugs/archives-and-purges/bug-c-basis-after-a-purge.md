# C: a basis outlasted the purge of vectors that it was fitted on

**How it showed.** After a purge, every file still held axes that were a statistic of the purged vectors. No request could read them.

**Cause.** Nothing recorded a basis's sample, and a node's shards lent each other their bases, so copies took one to nodes that the purge never reaches.

**Fix.** Each shard fits its own. A file's rows hold a hash of the id and number of each version in the sample. An erasure rewrites every file whose
sample has a purged version before it reports, and no new file gets that basis. A merge then fits a new one. A purge outside the sample costs nothing more.
A basis from an earlier version has no such record, so merges replace it once after the upgrade. `erasing` doesn't wait for that.

**Tests.** `a_purge_leaves_no_basis_that_was_fitted_on_its_vectors`, `a_purged_basis_leaves_every_file_across_restarts_and_the_next_one_stays`
and `a_basis_from_before_samples_were_recorded_is_replaced_once`. The test that shards share a basis is gone, and that of a copy now purges outside the sample.

**Cost.** A search rotates its query once for each shard, not for each node: about 25 µs each. A shard of under 98,304 vectors borrows no basis. A file
grows by up to 150 KB. A purge that hits the sample, which one document of a million does once in 60 times, rewrites the shard twice, and searches are slower in between.
The replica reports no checkpoint during the first rewrite, so a shard that gets 16,384 writes meanwhile refuses more until it ends.
The upgrade rewrites every rotated file once. None of this was timed. The rows have a new field, which older programs skip.
