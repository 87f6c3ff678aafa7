# A revoked key finished a read whose body it had held back

**How it showed.** `versions`, `purge/preview` and `backup/plan` answered, and told of writes after the revocation.

**Found by** a model that tested the guards.

**Cause.** These three didn't check the key again after the body, as the other routes do.

**Fix.** They do.

**Test.** `test_a_key_that_is_revoked_before_its_body_arrives_gets_no_answer`.
