# With a full audit disk, the root key could revoke a key but not a grant

**Found by** a model that tested the operator's tools.

**Cause.** Half of the root key's reserve is kept for repairs, and their list lacked the revocation of a grant, and the release of a hold that a drop may need.

**Fix.** Both are repairs.

**Test.** `test_the_audit_log_leaves_room_to_revoke_and_drop`.
