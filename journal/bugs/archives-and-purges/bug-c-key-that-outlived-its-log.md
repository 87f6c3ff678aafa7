# C: an honest receipt was refused if its key had outlived its log

**How it showed.** A cluster lost its log but kept a node's key. It rotated its keys, and restored its archive. `verify` said of an honest receipt from the lost log that its key
"signed for snapshot 70, but was retired by 10".

**Cause.** The numbers of two logs were compared. [The fix for a second rotation](bug-c-second-rotation.md) allowed for that only if the archive was ahead of the new log, and then
took the last rotation for the key's end, which could be too early as well.

**Fix.** An archive also counts as one from a lost log if it ends after the key's rotation and names no key that was registered since. The key then ends at the later of that
archive's end and the last rotation.

**Test.** `a_key_that_outlived_its_log_keeps_its_receipts_although_it_is_retired_before_the_restore`.

**Cost.** Such a key can put a false name and time on true answers up to that end. If the collection is dropped, or restored again from a newer backup, the list forgets the lost log,
and its receipts need a list from before.

That end was too wide, [for other collections](bug-c-archive-revives-a-key.md) and [after a second rotation](bug-c-kept-key-and-a-second-rotation.md), and has been replaced.
