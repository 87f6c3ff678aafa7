# F: Peers kept purged text for a replica whose disk was full

**How it showed.** While one live replica's disk was full, purged text stayed in `parts` on all its healthy peers, for up to four hours.

**Cause.** The parts up to a purge are kept for every live replica that hasn't reported it as erased, in case that replica is copying.

**Fix.** After five seconds the holders ask such a straggler. They stop waiting for it if it has applied the purge, or has been unable to copy or replay for lack of
room. A copy that is making progress is waited for as before. The command is still `TrimPurged`, whose rule needs the purge in a majority's checkpoints.

**Tests.** `peers_do_not_keep_purged_parts_for_a_replica_that_is_too_full_to_save_them` and `peers_do_not_keep_purged_parts_for_a_replica_that_is_too_full_to_copy`.

**Cost.** One new message, `PastPurges`, which earlier programs drop. A full replica that restarts before it could save the purge needs a copy, where a replay used to do.
