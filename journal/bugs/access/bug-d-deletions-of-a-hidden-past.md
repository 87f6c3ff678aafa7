# D: The question about deletions told of an id's hidden past

It was found in the fix of [removed mail and confined keys](../import-and-export/bug-b-removed-mail-and-confined-keys.md).

**How it showed.** A document was written within a key's filter and then hidden. The answer `deleted` turned true if its id had been deleted before: while it was hidden, before a purge, or
when it had no document. So a key could learn of such a past, and its imports were refused although nothing that it saw was deleted.

**Cause.** Any delete of the id counted, whenever it was. One that found no document counted only while a replica had it in memory, so replicas could disagree.

**Fix.** Only a delete after the first version that the key was shown counts.

**Test.** `test_a_key_learns_of_no_deletion_in_an_ids_past_by_hiding_it`.

**Cost.** None.
