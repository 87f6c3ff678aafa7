# A package had the family of a message that was purged before the search

**Found by** a model that tested exports and packages.

**How it showed.** `disclose` handed over the attachments of a privileged message that had been purged before the export. It withheld them if the purge came later, or never. A delete had the same effect.

**Cause.** Families were judged only by the versions that the receipts' first snapshot or a later one has.

**Fix.** A removed document counts however long ago it went. A deleted one withholds its family if its last state would be withheld. A purged one withholds the family that is named after it, or after its message if it has an attachment's id.
If there is no such family, and it is no imported message, the package needs `--accept-contents`. `--include-privileged` lifts both for an earlier purge.

**Later finds,** by a model that tested the first fix. No flag lifted it, and the summary didn't give the cause. It missed a deleted document that only `--withhold` named, an id that was written again after its purge, and an attachment with a Bates number.

**Test.** `test_a_family_stays_withheld_if_its_marked_member_went_before_the_search` and the three tests after it.

**Cost.** One more reading of the history of a scope with families. After the purge of a load file's loose document, every package of its matter needs `--accept-contents`.

**Slip sheets.** Another model found the family disclosed if a slip sheet took the id of a deleted document, or that of a purged attachment with a family of its own. Now every deleted version counts,
and only ids that were never purged show that a family exists (`test_a_slip_sheet_does_not_free_the_family_of_a_deleted_document` and the test after it).
That fix at first disclosed a family whose only member had been purged and written again (`test_an_attachment_that_was_purged_and_written_again_goes_with_its_purged_message`).

**Too much was then withheld.** A document that was deleted with a mark and written again counted as its own relative. It is now judged by its own marks. Its family is not freed by that, since
a slip sheet and a released document leave the same history, and slip sheets often have a text. So `disclose` names it, and `--released` frees the family.

**What is left.** A load file's family that was purged whole stops packages too, since its ids look like attachments of a family that remains. Letting such ids pass was the first fix, and leaked.
So the refusal is right (`test_a_family_that_was_purged_whole_needs_the_users_word`).
