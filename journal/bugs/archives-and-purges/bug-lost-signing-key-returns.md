# A signing key that a force had lost could return to use, or vanish from the list

**How it showed.** A node gave up a saved key that [had missed a rotation](bug-c-rotation-misses-a-lost-key.md). The list of signers then lacked that key, and if the node failed to save its next one, it signed with the old one after a restart.
A key could also be registered at the very moment of [a restore that had retired it](bug-c-retired-key-joins-after-the-restore.md).

**Found by** a model that read the journal.

**Cause.** Only the node's memory knew that the key was given up. The registration and the restore each checked for the other before their commits.

**Fix.** A saved key is registered with `AddSavedSigner`, as retired if it has missed a rotation. The log refuses that command if a rotation or a restore has begun since its check. It also refuses to begin a restore whose archive has retired a key in use.

**Test.** `a_saved_key_that_the_log_lacks_is_taken_into_use_unless_its_node_missed_a_rotation` and `a_retired_key_and_the_restore_that_tells_of_it_never_pass_each_other`.

**Cost.** It needs version 6.
