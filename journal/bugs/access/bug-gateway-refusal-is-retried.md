# Clients retried a gateway's refusal for two minutes

**How it showed.** A gateway's 403, or a 431 for a long token, stalled the command line.

**Found by** a model that tested the clients.

**Cause.** Only 413 counted as final.

**Fix.** Every status from 400 to 499 that is not a node's, but 408 and 429, ends the call once each address has given it.

**Test.** `test_a_gateways_refusal_is_final`.

**Cost.** None.
