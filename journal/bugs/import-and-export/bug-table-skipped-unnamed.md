# Tables in a folder were skipped without a word

**How it showed.** `_b.parquet`, and tables in a folder such as `_late`, were not imported.

**Found by** a model that tested import and export.

**Cause.** Every name that begins with `_` or `.` was taken for one of Spark's markers.

**Fix.** Only known markers and checksums are skipped. A hidden table, one in a folder such as `_old`, and a folder of uncommitted files at any depth, are refused by name.

**Test.** `test_every_table_in_a_folder_is_read` and `test_a_table_that_may_be_stale_is_named`.
