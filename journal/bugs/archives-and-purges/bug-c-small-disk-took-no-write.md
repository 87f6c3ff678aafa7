# C: a disk of 150 MB took no write

It was found in the fix for [an erasure without room](bug-c-no-room-to-erase.md).

**How it showed.** A node with little more free space than its reserve refused every document, even for an empty collection.

**Cause.** To leave room for an erasure, a write always kept half the reserve more free, however small the files were.

**Fix.** That margin, and the erasure's own, were made no larger than the files. For small files that proved [too little](bug-c-small-erasure.md).

**Test.** `a_disk_with_little_more_than_the_reserve_takes_and_erases_a_small_collection`.

**Cost.** None was recorded.
