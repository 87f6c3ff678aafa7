# A batch among copies passes the memory limit

**How it showed.** Most of 80,000 documents had one vector. After a start, one batch of 256 top-10 searches took a node of 256 MiB to 400.

**Found by.** A model that tested the search path.

**Cause.** No bound parts copies, so each search kept up to 32,000 of them waiting to be read, and 16,000 more in the list of its slice. That is over a megabyte, and only 128 bytes for each hit were reserved.

**Fix.** Both lists reserve their capacity. A search that finds no room is `overloaded`, and its batch then runs fewer at once.

**Test.** `more_copies_of_a_vector` in the sweep.

**Cost.** One reservation whenever a long list doubles.
