# Restarts on a full disk used up the root key's room in the audit log

**How it showed.** Another program kept the disk full. After three restarts the root key could neither revoke a key nor drop a collection.

**Found by** a model that tested the core.

**Cause.** Each start freed the old file's spare blocks, and the new file took back only a part of them.

**Fix.** With under 4 MiB free, a node goes on in the newest file, which keeps its blocks. It first ends a torn line.

**Test.** `test_restarts_on_a_full_disk_leave_the_root_key_its_room` and `going_on_in_the_newest_file_keeps_its_room_and_ends_a_torn_line`.

**Still open.** A start also gives up the spare room of the voter's log, and the other program takes it. The revocation then fails there. No cure has been tried:
`test_the_root_key_revokes_after_a_restart_on_a_disk_that_stays_full` is expected to fail.
