# Bringing a document back vouched for a person's own tag

**How it showed.** She tagged it into her second grant's filter. After a delete and a load with `bring_back`, that grant let her rewrite it.

**Found by** a model that tested the guards.

**Cause.** The replay of the history began afresh at a delete, although the load carries the tags over.

**Fix.** Only a purge begins it afresh.

**Test.** `test_bringing_a_document_back_vouches_for_no_tag_of_a_persons_own`.
