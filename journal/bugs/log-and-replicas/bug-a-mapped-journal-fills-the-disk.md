# A: An upgraded voter could not start on a disk that had been enough

**How it showed.** A node of bcd56c1 had a journal of 56 MiB, and 64 KiB more than that free. That program started there. Release 0.3.0, with
a memory limit of 256 MiB, filled the disk and did not become ready.

**Cause.** A start writes the journal anew. An oversized one is mapped, so the old file kept its room until the log was compacted, and
that needs room too. With a little more free, `log/spare` could take all but 16 MiB, however large the next snapshot would be.

**Fix.** The commands are pointed to the new journal as soon as it is written. The spare file grows only if that leaves room for a
snapshot or a journal, whichever is larger.

**Tests.** `a_mapped_journal_gives_up_its_room_when_it_is_rewritten`, `the_spare_file_leaves_room_to_compact_the_log`.

**Cost.** Such a start decodes the journal once more. On a tight disk a voter goes without a full spare file sooner. The spare file
also [got writes refused](bug-a-spare-file-gets-writes-refused.md).
