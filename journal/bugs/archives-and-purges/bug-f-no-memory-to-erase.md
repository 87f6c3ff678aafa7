# F: A full node with a very small limit lacks the memory to erase a purge

**How it shows.** A node of 128 MiB has bare documents and 200,000 to 300,000 patches, and is filled until it refuses writes. After a purge, `erasing` still names it 75 s later, and after a restart.
With 256 MiB the same steps end in an erasure. 0.5.0 has this bug too.

**Found by** the last check of the promises (P54).

**Cause.** The erasure asks for 47 MiB, while 73 are in use and it may go up to 116. A rewrite holds all of a file's rows, which take about four times their stored size, so a limit on the size of files didn't bound it.

**Fix.** An erasure that is refused its memory writes the file as several, one [piece](../../work-in-bounded-pieces.md) at a time, and has a pool that merges can't take.

**Test.** `a_full_node_erases_a_purged_document_from_a_large_file_of_patches`.
