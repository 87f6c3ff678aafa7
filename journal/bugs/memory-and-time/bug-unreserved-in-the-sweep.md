# Six kinds of read took more memory than they reserved

**How it showed.** At eight times the size, the heap rose further than the charges: for facets on long lists or over many shards, for long rankings, and for hits, writes and histories with attributes.

**Found by.** The sweep.

**Cause and fix.** [Its entry](../../a-room-and-a-turn.md#the-sweep) lists each, with the figures. The last was a page of history, which counted its documents by their content. Now it counts their maps too, and stays charged until it is encoded.

**Test.** `more_documents`, `more_tags`, `more_versions_of_a_few_documents_and_their_purge` and `longer_texts_and_expressions` in the sweep.
The last has `more_documents_in_a_page_of_history`.

**Cost.** A search with over 32 terms reserves once for each segment whose lists take over 64 KiB. A node that is nearly full refuses such reads sooner. A page of history or of a backup has as few as a sixth as many tiny documents.
