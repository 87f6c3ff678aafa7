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

**A log that is already too large.** At first it was still read whole: a journal of 187 MiB took 710 MiB to start under a limit of 256. One of over an eighth of the limit is now mapped,
and each command is decoded only when it is wanted (`consensus/src/store/mapped.rs`). A journal is rewritten in frames of about 256 KiB, which earlier programs read too, with `Whole` last.
That start now takes 13 MiB, since its commands were all repeats. One that replays 2,000 different writes to 400 shards takes 136 MiB instead of 297.
Decoding lazily in the log's reader was tried first, and left 209 MiB, because openraft collects all that it will apply.
The tests are `a_log_that_is_already_too_large_is_read_within_the_limit` and `a_journal_that_is_rewritten_in_pieces_is_whole_only_with_all_of_them`.
Such a start decodes each command more than once, and keeps the old journal's disk space until its first snapshot. A journal of version 0.1 is still decoded whole.
