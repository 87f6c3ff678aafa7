# B: A key with a filter could not import a new custodian

It was found in the fix of [deleted mail and keys that only write](bug-b-deleted-mail-and-write-keys.md).

**How it showed.** Every first import with `--set custodian=` was refused to a key with a filter or scopes, and on a node of 0.3.0 to any key but an admin's.
The flag that the refusal named also brought back the deleted mail of which the key is told.

**Cause.** The refusal did not depend on any sign that mail had been removed.

**Fix.** As in 0.3.0, it takes `--repeat`, some mail that is there already, or a purge.

**Test.** `test_a_key_with_a_filter_adds_a_new_custodian_and_leaves_out_what_it_saw_deleted`.

**Cost.** Such an import could again add mail that was hidden and then deleted, until [that was fixed](bug-b-removed-mail-and-confined-keys.md).
