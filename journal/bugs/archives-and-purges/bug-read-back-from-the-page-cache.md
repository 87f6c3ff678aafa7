# A closing read back from the page cache

**How it showed.** A block of the archive's disk was bad. `check-archive` said sound and `close` said read back whole, and the matter could not be opened after a restart.

**Found by** a model that tested the archives against stores, network folders and disks.

**Cause.** Both made ordinary reads of files that the machine had just written.

**Fix.** Each file's cached pages are dropped before its checksum is computed, and so are the record's. Direct reads would have read the disk twice, since the documents are decoded in a second pass.

**Test.** `test_damage_beneath_the_page_cache_is_found_and_mended`.

**Cost.** A check or a closing reads the disk once, where it read memory. The caches of a file server or of the drive are out of reach.
