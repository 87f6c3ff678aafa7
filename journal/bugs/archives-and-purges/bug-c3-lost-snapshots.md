# C3: a lost snapshot was answered after a second restore

**How it showed.** A snapshot whose write a restore had lost was refused at first, but answered with other hits after
one more backup and restore.

**Cause.** A seal claimed every number from the collection's creation to the present.

**Fix.** From version 4 on, a restore records the ranges that its archive doesn't cover, and the next seal lists them in
its signed field `lost`. They are refused on any cluster.

**Test.** `test_a_lost_snapshot_stays_lost_through_further_restores_on_any_cluster`.

**Cost.** Earlier programs can't read a seal with `lost`, which only a collection has that was restored or made again.

**What is left.** Seals from before version 4 don't say what was lost. Suppose that number 50 was a write which a restore lost, or else another collection's write, at which this one was searched.
Both histories give the same archive. The first wants snapshot 50 refused, and the second wants it answered, so no cure exists.
A rerun still notices, by its receipt's hash chain. Release 0.9.0 [refuses both](../../a-number-names-its-history.md#old-seals).
