# Searches of old snapshots took a node past its memory limit

**How it showed.** After 40,000 documents had been rewritten 14 times, one count at each snapshot took a node of 128 MiB to 185.

**Found by.** A model that read the journal. It was then staged on a real node.

**Cause.** A search read the ids, dictionaries and codes of files of history back in without a reservation, and they stayed until they had been idle for a while.

**Fix.** A shard reserves each such file before it reads it, below 90% of the limit ([95% by now](bug-full-node-refuses-old-receipts.md)). Without room it frees the files that only its other snapshots need, and otherwise the search is `overloaded`.
Look-ups that test a filter on removed versions reserve from the search's own room.

**Test.** `test_searches_of_old_snapshots_reserve_the_files_of_history_that_they_read`.

**Cost.** A node reads at most four such files at once. The estimate counts a file's whole postings and codes, so a nearly full node may refuse a snapshot that would just have fitted.
