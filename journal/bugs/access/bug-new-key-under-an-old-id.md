# A provider's new key under an old id was refused for a minute

**How it showed.** The provider replaced its key and kept the `kid`. New tokens got 401 until the next periodic refresh.

**Found by** a model that tested the clients.

**Cause.** Only an unknown id asked for a refresh.

**Fix.** Any token that no known key has signed asks for one. There is still at most one a second.

**Test.** `test_a_new_key_under_an_old_id_is_fetched_for_its_first_token`.

**Cost.** The 401 for a wrong signature waits for that refresh, as the one for an unknown id did.
