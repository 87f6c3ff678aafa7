# A replica that was slower than a load never caught up

Models that ran large clusters found it, and one that tested peak traffic showed the refusals.

**How it showed.** On 27 machines of which one ran at a quarter of its speed, that one's lag grew by 16 writes a second, and its parts to 1.1 GiB in 70 s.
On three nodes, a slow one filled its memory with writes that it had applied and not saved, and 76 of 1,146 writes to another collection got `memory_full`.

**Cause.** A write waits only for a majority, so nothing told the loader of the third replica.

**Fix.** [Large writes wait](../../a-load-at-the-pace-of-its-slowest-replica.md) for a live replica that is behind with applying or saving.

**Tests.** `a_live_replica_that_is_slower_than_a_load_stays_close_behind_it`, which had been expected to fail, and those that follow it in `lagging.rs`.

**Cost.** A load goes at the pace of its slowest node, down to a sixteenth of its rate. A node that gets stuck holds it up once, for at most 4 s.
