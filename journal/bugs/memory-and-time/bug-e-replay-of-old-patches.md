# E: the replay for an old snapshot can't pause, and reserves nothing

**How it showed.** By reading the cure for [patches that stay in memory](bug-e-rows-stay-in-memory.md). No release had this.

**Cause.** The first search of an old snapshot replayed all of a shard's patches in one turn of the short lane, under a lock. Every other search of an old snapshot
of that shard then blocked a thread too, past its deadline. All shards read their files at once without a reservation, and so did each search for its snapshot's hash chain.

**Fix.** A worker replays before it uses a view (`search/src/shelves.rs`): in steps, in the long lane, within the search's reservation, and for few shards at a time.
Searches wait for their turn without a thread, and no lock is held meanwhile. A replay that is stopped leaves its logs with the shard, and the next goes on from there.
Otherwise one that takes longer than a deadline would never end. Reading a chain from a shelf takes the same turns, and reserves too.

**Tests.** `a_search_reserves_the_memory_to_replay_old_patches`, `a_replay_without_room_is_refused_and_leaves_the_view_usable` and
`a_replay_that_is_stopped_again_and_again_goes_on_where_it_was`. That no answer changes is shown by `old_snapshots_stay_right_beside_writes_checkpoints_and_merges`
and `erasing_shelved_patches_changes_no_other_document_at_any_snapshot`.

**Cost.** A nearly full node may refuse an old snapshot as `overloaded`. A node reads at most four shards at a time, at a low priority.

**What is left.** Decoding one file and thinning one log are single steps. If a checkpoint thins a log in the moment between a worker's check and its first read, that view replays in the old way.
