# C7: `verify` passed a saved answer whose content was forged

**How it showed.** With "never" taken out of a hit's text, another custodian or a `score` of 99, a saved answer was still VERIFIED.

**Cause.** The receipt's digest covers ids, score bits, sort values and facets. The command compared those, and dropped the rest
of the answer before it opened the archive.

**Fix.** `SavedAnswer` keeps the hits. The pass that scores each document also compares a hit's text, attributes, vector and
highlights with it. `score` must agree with `score_bits`, and `snapshot` with the receipt, in reports too. A field that no answer
has is refused, since nothing would check it. Content that was taken out whole, as in a redaction, is no forgery.

**Test.** `a_saved_answer_with_any_content_forged_is_not_verified`.

**Cost.** An answer with notes of the user's own inside it is refused, and must be given as a bare receipt.
