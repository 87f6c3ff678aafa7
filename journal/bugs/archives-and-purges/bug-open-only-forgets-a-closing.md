# `open_only` gave two answers at one snapshot after a restore

**Found by** a model that checked a record of requests.

**How it showed.** A search left a closed matter out. That was opened, backed up, dropped and restored, and the same request at the same snapshot then had it among its hits.

**Cause.** A restored collection begins its record of closings anew, and its old snapshots stay searchable. The random test restored only other clusters' collections.

**Fix.** `open_only` is refused at a snapshot from before the drop of such a name, or the arrival of a restored collection.

**Test.** `test_a_matter_that_was_left_out_stays_out_of_that_snapshot_after_its_drop`.

**Cost.** It is also refused if the matter was never closed. Naming the collections without `open_only` still works.
