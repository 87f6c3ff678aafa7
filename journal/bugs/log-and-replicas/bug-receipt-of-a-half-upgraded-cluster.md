# A half-upgraded cluster signed receipts that the old release refused

**How it showed.** At version 4, an upgraded node put `excerpt`, `passage`, `attributes` or `vector_encoding` into a receipt. No node of 0.6.0 could rerun it.

**Found by** a model that tested the operator's tools.

**Cause.** Only what shards must know waited for the version, and not what a receipt's reader must.

**Fix.** Below version 5, a search that names `attributes` is refused, and a receipt leaves the other words out. No digest covers them. To refuse those too would have stopped the console for the length of an upgrade.

**Test.** `test_data_archives_and_receipts_outlast_going_back_and_the_upgrade`, from 0.6.0 and from 0.7.0.

**Cost.** The rerun of such a receipt has no excerpts or passages.
