# C: a purge took the room of its own erasure

**How it showed.** On a disk with little more than the reserve, a purge of 2,000 ids from a small collection was never erased.

**Cause.** Beside a small file, writes left only that file's size for deletes, purges and the log. The purge's own checkpoint took more.

**Fix.** An erasure of up to a quarter of the reserve may use the half that checkpoints may, since it gives back what it takes.
Writes therefore keep no margin beside the reserve and a copy of such a file.

**Test.** `a_purge_does_not_take_the_room_of_its_own_small_erasure`.

**Cost.** On a full disk, a checkpoint or an audited request may be refused while such an erasure runs.
