# C: a retired key signed for later snapshots if its rotation had been forgotten

**How it showed.** A cluster rotated twice under 0.3.0 or earlier. A thief of the first key put a false name and time on a true answer from between the rotations, and `verify` said `VERIFIED`.

**Cause.** Those programs [kept only the last rotation](bug-c-second-rotation.md), and the list gave it as the key's end.

**Fix.** The rotation is gone, so the forgery can't be told from an honest receipt. But the cluster can tell that one may be gone, and the verdict is then `VERIFIED ONLY IF`.
That concerns only keys from before the first known rotation, and none if this program made the first one. Under version 4 every node replaces its key at once, so a forgotten rotation
shows as a node with two keys. Before that version it could leave no trace, so those keys are all doubted. In a list from an older program, `verify` looks for such a node itself.

**Tests.** `a_key_is_doubted_only_if_its_rotation_may_have_been_forgotten` and `a_key_whose_rotation_may_have_been_forgotten_is_not_taken_to_be_in_use`.

**Cost.** Honest receipts of such keys get `ONLY IF` too: those of a cluster that first rotated below version 4, or under 0.3.0 or 0.4.0 after a node had lost its key. A first rotation
under those two also counts as one below version 4 after 1,024 later elections, when the state no longer knows when it reached that version.
