# Restarts on a full disk use up the root key's room in the audit log

**How it showed.** Another program kept the disk full. After three restarts the root key could neither revoke a key nor drop a collection.

**Found by** a model that tested the core.

**Cause.** Each start freed the old file's spare blocks, and the new file took back only a part of them.

**An attempt that was undone.** With under 4 MiB free, a node went on in its newest file, which kept its blocks. But the Raft journal had been living on the freed room, so the second restart on full disks left the cluster without a quorum. The journal needs room of its own for a start first.

**Fix.** Both keep their room. On a full disk the audit log goes on in its newest file. The journal's spare file is still given up for a start, but is then taken back, less 32 KiB for the marks.

**Limit.** A program that takes every byte as it is freed still wins 32 KiB of the spare file's 1 MiB at each start.

**Tests.** `test_restarts_on_a_full_disk_leave_the_root_key_its_room`, and `test_the_root_key_revokes_after_many_restarts_on_a_disk_that_is_filled_after_each` for one disk with both logs.
