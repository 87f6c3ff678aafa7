# An undone purge counted as repeated although some of its documents were back

**How it showed.** A restore undid a purge of 10,000 ids, and all but one were purged again. The cluster no longer named the purge, so backups would have kept that document without a word.
Purges before the latest 4,096 ids were not named at all.

**Found by** a model that read the code. It was then staged on the cluster state.

**Cause.** To [tell a repeat](bug-purge-before-a-drop.md), the state kept a sample of 256 ids of each purge and 4,096 in all. What it had forgotten counted as repeated.

**Fix.** It keeps a hash of each of a collection's latest 262,144 purged ids, and all those of undone purges. Beyond 4,096 purges the oldest are joined under the last of their numbers.
A purge whose ids are forgotten never counts as repeated.

**Test.** `an_undone_purge_is_named_until_each_of_its_ids_has_been_purged_again` and `an_undone_purge_whose_ids_are_forgotten_never_counts_as_repeated`.

**Cost.** Five bytes of every node's memory for each purged id, up to about 1.5 MiB for a collection, also after its drop. An undone purge beyond that limit is named by every backup, repeated or not.
After a drop, that collection's folder must be moved out of the archive.

**The sum had no bound at first.** A model that tested this fix filled nodes of 128 MiB for good with 23 dropped collections. At each purge, all other collections now share another 262,144 hashes, and the largest forget their largest purges until the rest fits.
Forgetting all of theirs made even a purge of one id unrepeatable, as another model showed (`a_small_purge_stays_known_when_a_large_one_of_its_collection_makes_room`).
The test is `the_purged_ids_of_dropped_collections_share_one_room_which_the_smallest_keep`.
