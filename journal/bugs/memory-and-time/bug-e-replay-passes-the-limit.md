# E: a start that replays many unsaved writes passes the memory limit

**How it showed.** A node of 256 MiB with 32 shards was killed amid a load. Restarted with the same limit, it peaked at 318 to 330 MiB, and with 128 MiB at 138 to 147.

**Cause.** Every replica replayed at once, eight writes ahead, and neither these writes nor their checkpoints can be refused. A checkpoint without a reservation ran beside those that had
one. And the account lagged: it is measured five times a second, and the allocator keeps what was freed.

**Fix.** A replica that doesn't serve yet replays in turns of a 512th of the limit (`replication/src/replay_turns.rs`). The less is free, the fewer turns run at once, and from 75% only one does.
Each begins with a fresh measurement, and on a node that is over half full ends with a checkpoint. A checkpoint without a reservation runs alone.

The same starts now peaked at 190 and 118 MiB. Another that still passed its limit led to [a second cause](bug-e-moved-parts-fill-memory.md).

**Test.** `a_start_replays_the_unsaved_writes_of_many_shards_within_its_limit`.

**Cost.** That start was ready after 2.2 to 2.5 s instead of 1.2, on a busy machine. A node that is over half full writes more and smaller files while it catches up.
At first [a silent peer kept all replicas waiting](bug-e-silent-peer-holds-the-turn.md).
