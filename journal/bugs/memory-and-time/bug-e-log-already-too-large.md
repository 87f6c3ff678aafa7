# E: a log that was already too large was read whole

It was found in the fix of [E2](bug-e2-log-outgrows-memory.md).

**How it showed.** A journal of 187 MiB took 710 MiB to start under a limit of 256.

**Cause.** It was still read whole.

**Fix.** One of over an eighth of the limit is now mapped, and each command is decoded only when it is wanted
(`consensus/src/store/mapped.rs`). A journal is rewritten in frames of about 256 KiB, which earlier programs read too, with
`Whole` last. That start now takes 13 MiB, since its commands were all repeats. One that replays 2,000 different writes to
400 shards takes 136 MiB instead of 297. Decoding lazily in the log's reader was tried first, and left 209 MiB, because
openraft collects all that it will apply.

**Test.** `a_log_that_is_already_too_large_is_read_within_the_limit` and
`a_journal_that_is_rewritten_in_pieces_is_whole_only_with_all_of_them`.

**Cost.** Such a start decodes each command more than once.
A journal of version 0.1 is still decoded whole.
