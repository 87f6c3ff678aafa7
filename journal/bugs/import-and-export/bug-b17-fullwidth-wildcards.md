# B17: `like` took fullwidth `＊` and `？` for wildcards

**How it showed.** The pattern `値上げ？.doc` also found `値上げ2.doc`.

**Cause.** The whole pattern was folded to NFKC before its wildcards were looked for. Eight characters fold to `*` or `?`.

**Fix.** A pattern with one of those becomes the new `Filter::LikeAsWritten`, in which only the text between the real wildcards is
folded. `Filter::Like` has not changed, so stored keys keep their meaning, and all other patterns are sent as before. A receipt with such a
pattern says `syntax` 3, and one that doesn't is read in the old way.

**Tests.** `fullwidth_marks_stand_for_themselves_but_an_older_receipt_keeps_its_meaning`, and those in `model/src/like.rs`.

**Cost.** Searches, reports, patches and new keys with such a pattern are a `conflict` until the cluster is at version 4, and the earlier
program can't verify their receipts. An old key with such a pattern shows it with plain wildcards, and is refused reruns of its new receipts.
