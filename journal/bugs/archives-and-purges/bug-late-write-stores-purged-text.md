# A late write put purged text back on the disks

**Found by** a model that read the guard against late requests.

**How it showed.** A write waited inside a node until its document had been purged and `erasing` was empty. It was refused, or answered as a copy, but `data/parts` had the text again until the part expired.

**Cause.** Only the log refused it, and by then its parts were stored.

**Fix.** The coordinator makes the log's test before it stores anything. If that fails, it only looks the idempotency key up.

**Test.** `test_a_late_write_brings_no_purged_text_back_to_the_disks`.

**What is left.** Parts that were sent before the purge, and reach a replica only after its sweep, stay until they expire. With a coordinator that was paused while it sent 30 MB, that took 34 seconds. `a_part_that_comes_after_the_erasure_brings_no_content_back` is expected to fail. The same goes for those of a write that a client sends again after the purge.

One cure was built: a replica refuses a part if the window has a purge of one of its ids since the part was sent, and the coordinator stores it anew. That test and 86 others of purges passed with it.
It was left out because it changes every write that races a purge, and had been through neither the simulation nor real processes.
