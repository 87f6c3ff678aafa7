# Searches of old snapshots took a node past its memory limit

**How it showed.** After 40,000 documents had been rewritten 14 times, one count at each snapshot took a node of 128 MiB to 185.

**Found by.** A model that read the journal. It was then staged on a real node.

**Cause.** A search read the ids, dictionaries and codes of files of history back in without a reservation, and they stayed until they had been idle for a while.

**Fix.** A shard reserves each such file before it reads it, below 90% of the limit ([95% by now](bug-full-node-refuses-old-receipts.md)). Without room it frees the files that only its other snapshots need, and otherwise the search is `overloaded`.

**What that missed.** A model that tested the fix took a node of 128 MiB to 223 with one search by a confined key, and to 153 with a filter on long keywords.
The check for hidden documents read in every file with a later removal. It reserved each from the pool for searches, which had room again as soon as the file was read. Columns were not reserved at all.
The check now skips files that began after the snapshot. Whatever a search leaves in memory, columns included, is read only if the process has room for it (`Room::hold_for_cache`).
A sort without a filter still skipped that, and its columns then kept small searches out. It now reserves too, and a node beyond 90% frees its columns
(`test_the_columns_of_sorts_keep_no_small_search_out`).

**Test.** `test_searches_of_old_snapshots_reserve_the_files_of_history_that_they_read` and `test_old_snapshots_keep_a_node_within_its_limit`.

**Cost.** A node reads at most four such files at once. The estimate counts a file's whole postings and codes, so a nearly full node may refuse a snapshot that would just have fitted.
