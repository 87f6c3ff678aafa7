# A token of the provider's new key got a final 401 while the provider was down or slow

**Found by** a model that tested the clients.

**How it showed.** A token worked on one node. The provider then failed, and the other nodes answered `unauthorized`, so no client went on to the first. A provider that took 2 s for each answer had the same effect.

**Cause.** After asking for the provider's keys, a node took "I could not fetch them" for "the provider has no such key".

**Fix.** Only a successful fetch that began after the request makes that refusal final. Otherwise it is a retryable 503.

**Test.** `test_rotated_keys_are_picked_up_and_an_outage_ends_no_token`, which used to demand the 401 during an outage. It now demands 503 then, and the 401 once the provider is back.

**Cost.** During an outage, a token of a withdrawn key gets 503 too.
