# E2: the Raft log ignores the memory limit

**How it showed.** After 5,000 small writes to 400 shards, a node of 256 MiB took over 1 GiB to start, and stayed `memory_full` with no data.

**Causes.** The log was compacted by count alone, and an entry names every shard of its write. With that mended the start still took 447 MiB, because
the catalog of parts listed two million abandoned ones. The cache of prepared parts counted small parts by their encoded size, and nothing bounded the idempotency keys.

**Fix.**

- A voter asks for a snapshot once its entries take a 64th of the limit, and keeps at most as much behind it (`consensus/src/voter/compact.rs`). The tail for followers follows the limit too.
- Abandoned parts lose their grace when they are very many, and files of parts are smaller under a small limit.
- The cache counts what a small part takes when decoded.
- A leader that is 90% full, with over a quarter of its limit in keys, refuses writes other than purges. No key is forgotten early.

**Tests.** `a_log_of_few_but_large_entries_is_compacted`, `overdue_parts_have_no_grace_if_they_are_so_many_that_memory_is_short`,
`repeats_of_a_small_write_fill_only_the_cache_of_prepared_parts` and `a_voter_that_its_keys_have_filled_takes_no_more_and_forgets_none`.

**Cost.** More snapshots when writes touch many shards, and a voter that was away needs one sooner. Only the leader's keys are checked, so voters should have the same limit.
