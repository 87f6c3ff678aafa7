# A: A disk that came back after the node had run on another lost its parts

**How it showed.** The log and the marks went back to before a write. The node ran on an empty disk, and then on its own again. It took the log for its own, and deleted the write's part.

**Cause.** There were two. If the log had lost the disk's last start, [the gap before a reign](bug-a-witness-of-one-command.md) hid that, and the start on the other disk made it look
forgotten. If the log still knew that start, it only had to have passed the position in `data/followed`, in whatever reign.

**Fix.** The gap is closed, and a log that was in another reign at that position explains nothing.

**Tests.** `a_later_start_on_another_disk_explains_nothing_of_a_start_that_the_log_has_lost`, `a_log_that_knows_the_start_but_went_on_in_another_reign_explains_nothing`.

**What it can't see.** `data/followed` [may be a second old](bug-a-last-second-of-the-log.md). If the log lost less than that, only the marks show it.

**Cost.** None.
