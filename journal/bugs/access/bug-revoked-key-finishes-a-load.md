# A revoked key's load overwrote a later write

**How it showed.** The key was revoked while its load waited for the model. The load then planned again, and replaced what had been written since.

**Found by** a model that tested the clients.

**Cause.** The key was checked only before the first plan.

**Fix.** It is checked before each commit.

**Test.** `test_a_key_that_is_revoked_while_the_model_works_writes_nothing`.

**Cost.** One more read of the log's position for each load with a key.
