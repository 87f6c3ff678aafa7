# A: The parts of the last writes were deleted if the log and the marks lost nothing else

**How it showed.** A write was acknowledged, and a moment later all nodes stopped. The log and the marks were put back to just before the write. The nodes
started on their own data folders, and deleted its parts instead of keeping them. Release 0.3.0 does so for the last ten seconds, and 0.4.0 for the last one.

**Cause.** The log still reached the position in `data/followed`, so it seemed to explain everything, and the parts passed for those of a write that was never committed.
Writing that file more often can't close the gap. The client is answered before the node has recorded the commit, and until then its disk is bit for bit that of a node which
lost power with a write in flight.

**Fix.** Since the two can't be told apart, both are kept. `followed` now also says up to where in the files every part had been committed or had expired. A start that meets another
leader holds on to the later parts that the log doesn't name, and lists them in `data/unclaimed`. They stay in the ordinary files, so a salvage reads them, the usual sweep erases them, and an
earlier program collects them. They raise no alarm, and give way to purges of their documents, drops, a short disk and age.
A salvage lists such a part's id as a doubt, but doesn't let it undo a later write that is saved.

To answer only once the replicas have recorded the commit would need a new message, and a second round of syncs for every write.

**What it doesn't do.** The cluster still serves without those writes, as it must after a power cut. A purge in their shard deleted them whichever documents it named,
until [a later fix](bug-a-purge-deletes-unclaimed-parts.md).

**Tests.** `a_write_that_the_log_has_lost_is_kept_however_new_it_was` fails without the fix. `replication/tests/cluster/unclaimed.rs` has the salvage, and each reason to let go.

**Cost.** After a crash under load, up to 1 GiB of disk for 30 days, and usually a second's writes. The first start after an upgrade keeps all parts that the log no longer names, since the
old `followed` doesn't say which were settled. The simulation, which expects all parts to be freed, leaves these out.
