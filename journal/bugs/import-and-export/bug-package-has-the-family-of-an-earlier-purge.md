# A package had the family of a message that was purged before the search

**Found by** a model that tested exports and packages.

**How it showed.** `disclose` handed over the attachments of a privileged message that had been purged before the export. It withheld them if the purge came later, or never. A delete had the same effect.

**Cause.** Families were judged only by the versions that the receipts' first snapshot or a later one has.

**Fix.** A removed document counts however long ago it went. A deleted one withholds its family if its last state was marked. A purged one withholds the family that is named after it, or after its message if it has an attachment's id.
An earlier purge whose id names no family withholds nothing and stops nothing, since otherwise one purged loose message would stop every later package of its matter.

**Test.** `test_a_family_stays_withheld_if_its_marked_member_went_before_the_search` and `test_the_message_of_a_purged_attachment_is_withheld_until_that_is_written_again`.

**Cost.** One more reading of the history of a scope with families.
