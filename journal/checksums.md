# A flipped bit must never change an answer

Data that every search reads is copied to the heap and checked there once, and data that is read in pieces is checked at
each read. Merges and a background scrub check the rest. Checking a mapped file only when it is opened would let later
damage on the disk drop a hit silently.

Checking a memory-mapped file when it is opened is not enough. The kernel may drop a page and read it
again a month later, from a sector that has rotted since, and a write to the file shows through the
map at once. A scrub finds that in the end, but until then a wrong code drops a true hit silently.

## What we do

The table at the top of `crates/engine/index/src/lib.rs` is the reference. The reasoning:

- **What every search reads is copied to the heap** and checked there: ids, columns, codes, terms and the
  long lists. Checking them on each read would mean a CRC over all that a scan touches.
- **What is read piecemeal stays mapped and is checked on each read**: f32 rows, records, positions, and
  lists under 4 KiB. It is copied first and the copy is checked, so it cannot change between check and
  use. Its CRC is on the heap, not beside it, so a sector that holds some other valid row fails too.
  For postings those CRCs are not even stored: the pass that verifies the section at open notes one for
  every 512 bytes. At first all lists were on the heap, and [memory missed its target](loading-and-size.md).
- **Segments with nothing live give their copies up**, or history would fill the memory. At first they
  were checked whenever a view needed them, and then read through the map. That left a gap: damage that
  reached a page while a view of an old snapshot held it. Our test held only a view of the present; made
  to hold old ones, it failed at once. Now they are copied again when asked for, and the copy stays until
  a checkpoint or a scrub finds that nobody has asked since the last, so that paging through an old
  snapshot pays once. Positions had a narrower gap of the same kind, between a block's check and its use.
- **A merge checks all that it reads.** Otherwise it would give damage a fresh, valid checksum.
- **The scrub and the import read with direct IO.** The first version read through the page cache, which
  proves nothing about the disk, and would have pulled every f32 vector through the cache.

A file that is cut short, or a read error, under a live map killed the process with SIGBUS, until
[that was caught](bugs/memory-and-time/bug-fault-under-a-live-map.md). A folder without a manifest but
with segments is corrupt, not empty; so an empty manifest is written before the first segment.

Checksums catch accidents. A file forged with valid checksums could make the reader panic, until
[fuzzing](fuzzing.md) added a walk over each file that the process did not write.

## Do the tests bite?

`crates/engine/index/tests/shard` flips bits across every file, before opening and under an open shard on a
real disk, and stops the machine after every single change to the disk during checkpoints, merges and
imports, with four power losses and one plain kill at each. All of it passed on the first run, which
proves little. So we planted ten bugs, one at a time, and each was caught:

| planted | caught by |
|---|---|
| removals that land during a merge are not carried over | only the test with threads |
| the folder is not synced after the manifest's rename | three crash tests |
| a draft is not synced | two crash tests |
| an imported file is not synced | the crash test of imports |
| no empty manifest before the first segment | two crash tests |
| f32 rows are not checked | three damage tests |
| records are not checked | three damage tests |
| term lists stay mapped after their check | only the test that flips bits under an open shard |
| a remembered `df` is not corrected for an older snapshot | two snapshot tests |
| a remembered `df` is used although documents are too new | nine tests |

The first was caught by timing, not by construction, and the single-threaded simulation cannot reach it.
So `overlaps.rs` now applies writes from inside a checkpoint's or a merge's own calls to the disk, at each
call in turn. Planted again, the bug fails both of its tests.
