# A batch among many copies still passed its reservations

**How it showed.** Among 512,000 copies of one vector, a batch of 256 searches had 339 MiB on the heap and 120 reserved.

**Found by** a model that read the sweep's tests. Their spare memory had been raised from 48 to 80 KiB a search, which a sum among 32,000 copies needed. So it tried sixteen times as many.

**Cause.** A slice that is swept under a speculative cutoff keeps the ordinals that it has listed, in case it is swept again. Among copies that is four bytes for every document, and [the earlier cure](bug-survivors-of-a-batch-are-in-no-room.md) had reserved only the survivors.

**Fix.** The queue of survivors reserves those too. The sweep spares 48 KiB again.

**Test.** `more_copies_than_may_wait` in the sweep.

**Cost.** Such a search still takes four bytes for each copy, so a small node runs fewer of them at once.
