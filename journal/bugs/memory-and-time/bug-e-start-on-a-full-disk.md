# E: A voter could not start on a full disk

**How it showed.** A lone node that was restarted on a full disk answered nothing, and so could not even drop a collection.

**Cause.** A start writes the journal anew, and then a vote.

**Fix.** A voter keeps `log/spare`, a little larger than its journal, and removes it if its first write finds the disk full.
That doesn't help on a file system that compresses, or if another process takes the room first.

**Tests.** `a_voter_starts_on_a_disk_that_something_else_has_filled`.

**Cost.** A voter's journal takes twice the room, and 128 KiB more.
