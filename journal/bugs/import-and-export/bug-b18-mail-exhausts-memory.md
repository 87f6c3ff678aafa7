# B18: one message exhausted the memory

**How it showed.** A message of 594 kB took over 5 GB and aborted the import.

**Cause.** The library gave each of 20,000 nested messages a copy of the whole. Each member's copy of a very long thread
id did the same.

**Fix.** Parts now borrow their bytes. Depth, the length of a thread id and the number of attachments are bounded.

**Test.** `test_no_message_exhausts_the_memory` in `tests/test_import_loses_nothing.py`.

**Cost.** A message with 100,000 attachments is a bad record, and parts more than 100 levels deep are only marked.
