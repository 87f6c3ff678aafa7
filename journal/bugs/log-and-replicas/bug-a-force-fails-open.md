# After a force, revoked keys worked and held documents could be purged

**How it showed.** A key was revoked and a hold was placed in a stretch of the log that a force then lost. The cluster served at once: the key was let in, and the held collection could be purged or dropped.

**Found by** a model that read the runbook.

**Cause.** The forced log can't know what it has lost, and nothing waited for the operator to make it again.

**Fix.** The state records the lineage in which the holds and the access were last confirmed. In a later one the server refuses purges and drops until `tideline cluster confirm holds`, and all API keys and people until
`tideline cluster confirm access`. There are two steps because lost purges must be repeated after the holds are back, and before anyone is let in.

The confirmation doesn't rotate the signing keys by itself, since that would make the list of signers refuse honest receipts of the lost stretch.

**Test.** `test_a_force_lets_no_revoked_key_in_and_no_held_document_be_destroyed`, `each_force_needs_its_own_confirmations_unless_it_came_before_the_upgrade` and `only_a_force_after_the_upgrade_to_version_6_awaits_confirmation`.

**Cost.** A force takes two more commands, and clients wait until the second. It needs the command `Confirm`, so a forced log that is below version 6 suspends nothing.
