# E: each `and` that holds a `match` kept an unreserved set

**How it showed.** It was found by reading. A filter of a thousand such clauses keeps a thousand bitsets for each
segment.

**The cause.** The sets that a matcher keeps were in no account.

**The fix.** They are reserved as they are made, with the terms that the matcher remembers, for as long as it lives.

**The test.** `the_sets_that_conditions_with_match_keep_are_reserved`.

**The cost.** Such a search can be `overloaded`.
