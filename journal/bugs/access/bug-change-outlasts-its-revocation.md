# A change in a paused node outlasted its key's revocation

**How it showed.** A node was paused while an admin's key made keys through it. That key was revoked, and the node then made one more.

**Found by** the model that cured the same for writes.

**Cause.** Only the commit of a write or a purge named its key, and not if that was the root key.

**Fix.** Every command that a request commits names its key, the root key's hash or its person's grants, and the voters refuse it once one has ended. They are set once around the request, so no route can forget them.

**Test.** `test_a_revoked_key_makes_no_key_through_a_node_that_was_paused`, `any_command_is_refused_once_its_credential_has_gone`.

**Cost.** About 50 bytes in such a command. A change of any of a person's grants sends their request back as `overloaded`.
