# A token whose issuer was a list was accepted

**How it showed.** A token with `"iss": ["https://other.example", OURS]` got 200. It still needed the provider's signature.

**Found by** a model that tested access.

**Cause.** The library accepts a list if any member matches.

**Fix.** The claim must be a string.

**Test.** `test_a_token_whose_issuer_is_a_list_gets_a_401`
