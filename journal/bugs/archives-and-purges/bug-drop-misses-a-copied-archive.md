# A drop passed although a copied or forgotten archive had purged text

**Found by** a model that read the cures a second time.

**How it showed.** The drop passed after a backup into only one of two archives, if one had begun as a copy of the other, or if the collection had been dropped and restored since.

**Cause.** A copy has its original's id, and was taken for a move. And the list of a collection's archives ended with its drop.

**Fix.** An archive counts once for each location. It has moved only if the command that first uses the new location finds the old folder without it, or finds that both are one. A later look could not tell a move from an
unplugged disk. Nor can the first, which stays a known issue, but to take every move for a copy would teach operators to give `--keep-purged-in-archives`. A drop keeps the list, and a restore takes it over.

**Test.** `test_a_drop_waits_for_each_archive`

**Cost.** The cluster state keeps up to 16 locations for each dropped collection. After a move between buckets, a drop that follows a purge needs the flag.
