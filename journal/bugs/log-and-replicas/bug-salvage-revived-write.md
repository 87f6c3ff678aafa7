# A salvage took one write with two numbers for a fork

**How it showed.** In seed 160113112 of `lost-log`, a salvage gave a document without its acknowledged patch. The later state was only listed as `forked`.

**Cause.** The write that made the document was number 107 in the lost history, and number 103 in the forced one. Both named the same part, so the old log must have held an earlier try of it.
Their hash chains differed, so the salvage saw two histories that had each changed the document, and preferred the forced one.

**Cure.** One history continues another for a document if its writes to that id begin with the other's, by their parts' names. Comparing only the last write would not do.
Two histories with the same two writes in opposite orders would then each replace the other.

**What was left.** A client's resend has [a part of another name](bug-salvage-takes-a-resend-for-a-fork.md).

**Test.** `a_write_that_a_rollback_has_given_another_number_hides_no_later_one_from_a_salvage`
