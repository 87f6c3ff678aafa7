# Filtered batches pass the memory limit

**How it showed.** With 1.5 million documents and a limit of 400 MiB, six batches of hybrid searches, each with its own range, took a node to 535.

**Found by.** A model that tested the search path.

**Cause.** A filter's sets were reserved only while it was evaluated. Its result, a bit for each document, lived until the scan ended. And any reservation was free up to 64 KiB, which thousands of scans could each have several times.

**Fix.** A job reserves each segment's result when it gets it, and keeps that with the slices of its plan. Once 64 shards are at work on a node, only 16 KiB of a further attempt's reservations are free.

**Test.** `more_documents_behind_filters` in the sweep.

**Cost.** A few reservations for each filtered search of a large shard.
