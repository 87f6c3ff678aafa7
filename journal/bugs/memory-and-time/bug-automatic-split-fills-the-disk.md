# A split that began by itself stopped all writes for good

A model that tested the limits found it.

**How it showed.** A load went on during the split, was stored twice, and took the room that the split was planned with. Every
collection got `disk_full` until an operator cancelled. Without the split, the load fitted in two thirds of the disk.

**Cause.** The room was checked once, and nothing gave a split up. The log did not record whether anybody had asked for it.

**Fix.** From version 8 the leader begins such a split with `Grow`, and any node that takes part ends it with `GiveUp`, which leaves the
collection automatic. A node does so once only the writes' tenth of its disk is left, once what stays in its memory has been over 70% of
the limit for five seconds, once a division has lacked room for 45 s, or before a child's queue would refuse writes. The leader waits a
minute before the next try, and twice as long after each further one, up to four hours. Asking for the split by hand makes it hold.

Keeping the split's room from the writes would refuse loads that fit. Waiting for the end of a load would never split a collection that is loaded all day.

**Tests.** `growth.rs` of the replicas' tests and of the rules' tests.

With the find's load, the split was given up at 1,565 of 2,100 MiB, and all 660,000 documents went in.

**Cost.** The work of a split that is given up is lost. None begins by itself during the upgrade from 0.9.0, and one that 0.9.0 began counts as asked for.
