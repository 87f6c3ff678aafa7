# E: backups, erasures and lists of signers read saved patches without reserving memory

**How it showed.** By reading. Staged, a node with 100 KiB free read a file of patches that counts for over 750 KiB. A real one can take up to three tenths of the limit.

**Cause.** Only searches reserved for the [shelved patches](bug-e-rows-stay-in-memory.md) that they read.

**Fix.** A page of history or of hash chains reserves for the files that it may hold at once. If that doesn't fit in 90% of the limit it waits to run alone, and is refused only
[on a node that is at its limit](bug-e-full-node-refuses-its-backup.md), since a full node must still be backed up. Another replica is then asked. An erasure reserves for each file that it looks through, and needs no free disk for that.

**Tests.** `backups_and_lists_of_chains_reserve_the_memory_for_saved_patches` and `an_erasure_reserves_the_memory_to_look_through_shelved_patches`.

**Cost.** A backup can now fail with `memory_full`. Each page reserves for the shard's largest file of patches, even if it won't read that one.
