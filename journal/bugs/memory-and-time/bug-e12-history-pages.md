# E12: a backup took a node far past its memory limit

**How it showed.** With 400 documents of 3 MB on 400 shards, one page of history took three times a limit of 256 MiB.

**Cause.** Each shard gives at least one whole write, and the node kept all their pages until the last had come.

**Fix.** The node merges each page as it arrives, drops the writes beyond 16 MiB (less on a small node), and doesn't ask
the later shards for those. It builds one page at a time, and reads one shard at a time for each 256 MiB of its limit.
The script now peaks at 99 MiB.

**Test.** `test_a_page_of_history_does_not_grow_with_the_number_of_shards`.

**Cost.** Backups through one node take turns, and small nodes read fewer shards at once. A single write is still held
whole, and is not reserved beforehand.
