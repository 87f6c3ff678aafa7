# Each garbage collection searched a queue once for every part under way

A model found it when it repeated [the split that waits for a dead node](../../one-budget-for-backlogs.md) on a very busy machine.

**How it showed.** In one run a write took 127 ms at first and 1.9 s after 140 s. In another it went from 85 to 320 ms. The largest item of a flat profile, with 5%, was the review of leases.

**Cause.** For each part without a known commit, the review went through its shard's whole queue, twice a second and under the locks that new parts need.
The slower the writes, the more such parts there were.

**Fix.** One pass over each queue looks for all its parts.

**Test.** `a_collection_passes_over_a_queue_once_for_all_the_parts_that_are_under_way`.

**Not confirmed.** With a plain look-up for each write of the queue, a third run went from 57 ms to 2.6 s, under a load of up to 190 on 32 cores, and look-ups led its profile.
A table of first bytes now comes before them. That has not been run on real nodes, and there may be other causes.

**Cost.** A pass still grows with the queue: 60 replicas with 12,288 writes each make 1.5 million look-ups a second.
