# E: moving the parts of a file passes a lowered memory limit

**How it showed.** A node that was restarted with 128 MiB instead of 1 GiB [replayed within its limit](bug-e-replay-passes-the-limit.md), and some seconds later leapt to 140 MiB.

**Cause.** To free a file of parts, those that are still needed are copied to another. All were read at once, and copied once more for the append. The file had been written under the
higher limit, so it was eight times as large as the node's own.

**Fix.** They are moved in batches of a quarter of the node's own file size, and at least 1 MiB. That node then peaked at 121 MiB in a minute.

**Test.** `the_parts_of_a_file_from_under_a_higher_limit_are_moved_a_few_at_a_time`.

**Cost.** A sync for each batch. After a purge that can be four for a file, where it was one.
