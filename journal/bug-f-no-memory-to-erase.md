# F: A full node with a very small limit lacks the memory to erase a purge (open)

**How it shows.** A node of 128 MiB has bare documents and 200,000 to 300,000 patches, and is filled until it refuses writes. After a purge, `erasing` still names it 75 s later, and after a restart.
With 256 MiB the same steps end in an erasure. 0.5.0 has this bug too.

**Found by** the last check of the promises (P54).

**Cause.** The erasure asks for 47 MiB, while 73 are in use and it may go up to 116. We have not traced why the file needs more than writes leave free, nor tried it without patches.

**Not fixed,** and no cure was tried.

**Test.** `a_full_node_erases_a_purged_document_from_a_large_file_of_patches` is expected to fail. It also shows that the erasure ends once there is memory.
