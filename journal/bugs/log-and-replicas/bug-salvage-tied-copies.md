# A salvage read the wrong one of two partly erased copies

**How it showed.** In seed 160094077 of `lost-log`, a salvage listed a document as purged, although it had been written again after its purge.

**Cause.** A salvage read the copy of a part that had the fewest erased changes. One node lacked the part's note, and had erased this document as a precaution.
It had not yet carried out the purge of a second document, which the others had. So the copies tied, and the wrong one was read.

**Cure.** Copies are joined change by change. The histories still decide which purges count.

**What was left.** They were joined [by their places](bug-salvage-joins-copies-by-place.md), which missed erased patches.

**Test.** `a_salvage_joins_copies_of_a_part_in_which_different_changes_are_erased`
