# After a force, a lost snapshot's number showed other documents

**How it showed.** A write was given a snapshot, and a force lost it. After some more writes a search at that number succeeded, with documents that the snapshot never had.

**Found by** a model that read the runbook.

**Cause.** A snapshot is a position in the log, and the forced log went on from its own end.

**Fix.** The first leader of a new lineage opens with `BeginLineage`, which skips 10^12 positions, as a restore skips past its archive. The state keeps the skipped range, and a search in it gets `conflict`.

**Test.** `test_a_snapshot_that_a_force_has_lost_shows_no_other_documents`.

**Cost.** Snapshots have thirteen digits after a force. It needs version 6.
