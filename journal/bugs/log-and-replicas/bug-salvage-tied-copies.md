# A salvage read the wrong one of two partly erased copies

**How it showed.** In seed 160094077 of `lost-log`, a salvage listed a document as purged, although it had been written again after its purge.

**Cause.** A salvage read the copy of a part that had the fewest erased changes. One node lacked the part's note, and had erased this document as a precaution.
It had not yet carried out the purge of a second document, which the others had. So the copies tied, and the wrong one was read.

**Cure.** Copies are joined change by change. The histories still decide which purges count.

**What is left.** In seed 180075192, every kept copy of a patch was erased, although its note put it after the id's only purge. The salvage took that for a further purge.
We have not found why the nodes erased it. It is a known issue.

**Test.** `a_salvage_joins_copies_of_a_part_in_which_different_changes_are_erased`
