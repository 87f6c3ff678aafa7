# An admin who was also a reader backed up no drop and no hold

**Found by** a model that tested access.

**How it showed.** A person in `admins` and `staff` ran `backup`, which exited with 0. A restore brought a dropped matter back, and a closed one without its hold. Her `collection open` failed.

**Cause.** `Caller::grant()` gave a person's first grant whether or not one had been chosen, and the lowest role sorts first. 43 lines called it.

**Fix.** `Caller` has no grant. Only choosing one gives a `Grantee`, which has (`server/src/auth/grantee.rs`). A question about the person, such as `administers`, looks at all their grants.
The compiler then showed one more place that had chosen none: the list of purged ids.

**Tests.** `tests/test_second_group.py` compares every reading route under 28 pairs of grants with each grant alone, and repeats the backup.

**Cost.** None.
