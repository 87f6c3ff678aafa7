# After a drop, a pattern had two answers at one snapshot

**How it showed.** A fresh search named a snapshot from before the drop, with other hits than it had then. Its second page was refused.

**Found by** a model that tested the exactness of answers, and by one that checked a record of clients' requests.

**Cause.** The snapshot was the last write of the remaining collections.

**Fix.** It is no older than the last change of what the pattern fits. See [the decision](../../a-pattern-at-a-snapshot.md).

**Test.** `test_every_earlier_request_gets_the_same_bits_or_a_refusal`.

**Cost.** None.
