# C: a verdict on a condition didn't mention a purge at its head

**How it showed.** For a snapshot with purged documents, `VERIFIED ONLY IF` named the key as the only condition, and went on to say "The result is right".

**Cause.** The line about the key replaced the one about the purge. But what purged documents did to the answer rests on the receipt alone, which a thief of that key could have made up.

**Fix.** The verdict has both lines, and no longer says that the result is right in any case.

**Test.** `a_verdict_on_a_condition_still_says_that_documents_have_been_purged`.

**Cost.** None.
