# B: Parquet files were read unchecked

**How it showed.** A damaged page was imported.

**Cause.** The library's feature for checksums was off.

**Fix.** Checksums are verified where the file has them.

**Test.** `test_a_damaged_page_of_parquet_is_refused`.

**Cost.** A checksum for each page.

## Pages without a checksum

The library panics at some damaged pages, such as a dictionary that claims more values than it has: 1 of 600 files with one random byte changed. We use its newest release, 60.3.0,
and checking pages ourselves would be a second decoder. Our panics abort, so they can't be caught. The reader therefore notes which file its thread is decoding, and a panic hook of
`import` refuses that file by name, with exit status 1. A panic anywhere else still aborts.
