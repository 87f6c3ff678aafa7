# E: a full node passed its memory limit while it read its saved patches

**How it showed.** Nodes of 128 MiB were filled with small patched documents, which were then deleted. They rested at about 120 MiB, and a backup took them to 155 and 164. One with ids of 8 bytes refused its backup, and took 185 MiB to start.

**Found by** measuring [the fix that lets a full node be backed up](bug-e-full-node-refuses-its-backup.md).

**Cause.** A file's rows were copied and decoded whole, however few of its patches were wanted. Each page of history, and the check of a replica's hash chain, also listed all later changes.
And the room that is kept to delete every document counted 64 bytes for each beside its id, where a saved delete is charged at least 85. So such a node could end up charged beyond its limit, and then refused its backup.

**Fix.** The files and their checksums are as they were.

- Shelved patches are read in pieces of whole writes, each about a 64th of the limit. The reader goes through the mapped rows list by list, and keeps only what the piece needs. It verifies their checksum before and afterwards.
- Purges and hash chains read only the ids, numbers or chains that they look for.
- A page of history lists only the changes that it could hold, and is a quarter as long on a node that is 90% full. The check of a hash chain goes in up to eight steps.
- The room that is kept for a delete is 85 bytes beside its id. A read of patches also goes ahead if the process really has a twentieth of its limit free, whatever is charged.

Two nodes that were filled in the same way then rested at 113 MiB, peaked at 121 and 125 in a backup, and at 118 and 122 in a start. That margin is thin.
One write is never divided, and a start still opens each file whole, so [far larger writes](bug-e-large-write-of-patches-is-read-whole.md) than our 1,000 patches need more.

**Tests.** `a_full_node_reads_its_saved_patches_within_its_limit`, `saved_patches_are_read_in_pieces_that_are_far_smaller_than_their_file`,
`the_room_that_is_kept_to_delete_documents_is_about_what_their_deletes_take` and `saved_patches_are_read_if_the_process_has_room_whatever_is_charged`.
The index's tests of patches, purges and history now run with pieces of 200 bytes.

**Cost.** Each piece takes several passes over its file's rows, and a file has up to eight pieces. Going through 70,000 patches in that way took 0.1 s of CPU time, or 0.4 s with ids of 250 bytes.
A full node holds up to 8% fewer documents that have little but an id. At 128 MiB the [freed memory](bug-e-deep-searches-in-a-row.md) makes up for that: with ids of 8 bytes it took 479,000, and 0.5.0 took 478,000.
