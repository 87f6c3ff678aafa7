# A mark on any document ended a confined key's paging

**How it showed.** Later pages of `related`, rank fusion and `collapse` were `forbidden` after a colleague had marked a document outside their result.

**Found by** a model that read the journal.

**Cause.** A later page could not tell whether a hidden document had shaped the earlier ones.

**Fix.** A `related` that isn't negated only loses hits, like any search, so its pages go on. The other searches return a fingerprint of their ranking, which the clients send with the next page. It is a header, since a rerun must give the same body. The node leaves the hidden documents out, and refuses only if the fingerprint is then another.

The node can't decide that from `after` alone. It would have to ask whether the hidden document matches, and anyone can make up an `after`. The refusal would then confirm guesses at that document's words. A fingerprint depends only on what the key sees when it is made.

**Test.** `tests/test_paging_beside_marks.py`.

**Cost.** A confined key's `collapse` always counts its matches. A program that sends no fingerprint is refused as before, and so is a page whose own ranking has changed.
