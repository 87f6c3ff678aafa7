# A: An unclaimed part that couldn't be read kept purged documents on the disk

**How it showed.** It was found in an attack on [the unclaimed parts](bug-a-last-second-of-the-log.md), before any release had them. One lay on a bad block, in a file with documents that were to be erased.
Each sweep failed to move it, and so kept the file, for up to 30 days.

**Cause.** Such parts gave way to an erasure only if the disk was full.

**Fix.** A part that can't be read gives way too, but [no other](bug-a-erasure-gave-up-intact-parts.md). A shortage of descriptors or memory is still waited out.

**Test.** `an_unclaimed_part_that_cannot_be_read_does_not_hold_up_an_erasure` fails without the fix.

**Cost.** The part is gone even if its block could have been read later.
