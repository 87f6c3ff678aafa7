# A load that fits is refused, for as long as it keeps trying

**How it showed.** Nodes of 512 MiB refused a load as `memory_full` at about 450 MiB, with nothing reserved. At rest they needed 200. Others went on refusing for minutes after a large request.

**Found by.** Models that tested peak traffic, the limits and searches.

**Cause.** The allocator keeps a heap for each thread, and only its owner returns its pages. A node of one core had started 192 threads for bulk work. The pool uses them in turn, so the retries kept each alive, and none ever looked.
Nor did the async threads, or the scheduler's unless they had been idle for four seconds. Besides, unsaved writes took another 150 MiB, and waited for their 20 seconds however short the node was.

**Fix.** A bulk thread gives up its pages after each piece of work. Every other does so when it runs out of work, if the node has returned memory since the last time (`scheduler/src/heaps.rs`).
From 66% of the limit on, a replica saves at once if it has a sixteenth of a usual checkpoint to save.

**Test.** `idle_bulk_threads_keep_no_memory_that_others_have_freed`.

**Cost.** A thread takes its pages back every five seconds, or ten times a second on a node above 60%. Such a node writes smaller files, and merges more.
The same load now peaks at 310 MiB, is never refused, and leaves 130.
