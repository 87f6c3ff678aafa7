# A copy's sender read the disk on an async thread

A model found it by reading, while it traced [a split's collapse](../../a-split-that-pays-for-its-time.md).

**How it showed.** It was not measured alone. On a node of one core, every message waited while 2 MiB of a file were read, in a split and in a repair alike.

**Cause.** A chunk had once been a slice of a memory map, which was read when a blocking thread encoded it. It later became a copy, and the call stayed where it was.

**Fix.** The blocking thread reads and encodes it.

**Test.** None shows it, since the simulated disk takes no time.

**Cost.** None.
