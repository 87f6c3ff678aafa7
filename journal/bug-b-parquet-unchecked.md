# B: Parquet files were read unchecked

**How it showed.** A damaged page was imported, of two columns with one name the last won, and a nested timestamp in
nanoseconds became an integer.

**Cause.** The library's feature for checksums was off, and only the types of top-level columns were looked at.

**Fix.** Checksums are verified where the file has them, repeated names are refused, and types are followed into groups
and lists.

**Test.** The three tests of Parquet in `tests/test_import_loses_nothing.py`.

**Cost.** A checksum for each page.
