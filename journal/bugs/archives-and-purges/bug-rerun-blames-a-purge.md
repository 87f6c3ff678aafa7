# A rerun blamed a purge for a hidden document

**How it showed.** Most recorded runs counted a few reruns against P55. A key with a filter got `snapshot_purged` for a receipt that depended on nothing purged.

**Cause.** Such a key's rerun leaves out what has been hidden from it since. If the answer then differed, and anything at all had been purged from the snapshot, the purge took the blame.
That tells a reviewer that her receipt is lost for good, though a key that sees everything can still rerun it.

**Fix.** In that case the node searches once more with the hidden documents, and discards the answer. If it was the receipt's, the refusal is `forbidden`.
Always saying `forbidden` would have been simpler, and as wrong for a receipt whose hit was really purged.

**Test.** `a_refused_rerun_blames_a_purge_only_if_that_has_changed_its_answer`.

**Cost.** One more search, only for a rerun that is refused anyway.
