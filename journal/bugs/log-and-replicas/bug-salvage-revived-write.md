# A salvage took one write with two numbers for a fork

**How it showed.** In seed 160113112 of `lost-log`, a salvage gave a document without its acknowledged patch. The later state was only listed as `forked`.

**Cause.** The write that made the document was number 107 in the lost history, and number 103 in the forced one. Both named the same part, so the old log must have held an earlier try of it.
Their hash chains differed, so the salvage saw two histories that had each changed the document, and preferred the forced one.

**Cure.** One history continues another for a document if its writes to that id begin with the other's, by their parts' names. Comparing only the last write would not do.
Two histories with the same two writes in opposite orders would then each replace the other.

**What is left.** A client's resend can have a part of another name, as in seed 170113133, and is then still listed as a fork. Comparing contents would be a guess:
somebody may have written the same text on purpose after the force. A cure would have to record the idempotency key beside the part's name.

**Test.** `a_write_that_a_rollback_has_given_another_number_hides_no_later_one_from_a_salvage`
