# A hung fetch kept the provider's new key out

**How it showed.** While one fetch of the provider's keys hung, which lasts up to ten seconds, tokens under a new key got 401 although the provider answered others.

**Found by** a model that tested the clients.

**Cause.** A node made one fetch at a time, and a request waits only three seconds.

**Fix.** Fetches overlap, at most one beginning each second, and each has its own connection. One that is overtaken by a later success is ignored, so it can't bring back a withdrawn key.

**Test.** `test_a_fetch_that_hangs_keeps_no_new_key_out`

**Cost.** Up to twenty open connections to a provider that hangs.
