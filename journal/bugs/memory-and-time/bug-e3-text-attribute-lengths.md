# E3: many `text` attributes make every checkpoint run out of memory

**How it showed.** One document with 256 `text` attributes and 400,000 with none were acknowledged. The checkpoint then killed every replica, at every start.

**Cause.** Each attribute's index had a length for every document of the segment, and a merge built all the indexes in one buffer. No estimate counted attributes at all.

**Fix.** In memory, an attribute that fewer than one document in 16 has lists only those, whatever the file holds. A merge writes one attribute at a time.
From cluster version 4 on, files list only those too: such an index begins with `TLS2`. The memory that a write reserves now counts its attributes, and a merge
joins columns key by key instead of listing every pair first.

**Tests.** `text_attributes_take_no_room_for_documents_that_lack_them`, `files_have_sparse_lengths_only_once_every_node_can_read_them` and `the_attributes_of_documents_count_in_the_memory_to_index_them`.

**Cost.** A new layout of postings. Before version 4 such a file still takes up to 1 KiB of disk for each document, which is not reserved. A `match` in a rare attribute finds a length by binary search.
Writes with many attributes reserve more, and so are refused a little sooner.
