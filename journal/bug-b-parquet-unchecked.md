# B: Parquet files were read unchecked

**How it showed.** A damaged page was imported.

**Cause.** The library's feature for checksums was off.

**Fix.** Checksums are verified where the file has them.

**Test.** `test_a_damaged_page_of_parquet_is_refused`.

**Cost.** A checksum for each page.
