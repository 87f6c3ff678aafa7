# A gateway's error made a stored write look refused

**How it showed.** A gateway answered 504 with `{"error": {"code", "message"}}`. Python raised a final error, though the document was in.

**Found by** a model that tested the clients.

**Cause.** Any body of that shape was taken for a node's.

**Fix.** Only one with `retryable` is. Any other counts as no answer.

**Test.** `test_a_gateways_error_is_no_refusal`.

**Cost.** None.
