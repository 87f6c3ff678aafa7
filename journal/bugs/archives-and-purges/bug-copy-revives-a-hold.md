# A late copy of a hold's placing revived it

**Found by** a model that tested pairs of changes.

**How it showed.** A gateway sent a placing again after the hold's release, and the hold was back.

**Cause.** The log knew only the last placing of any label.

**Fix.** A release records the placing that it ends, and a request from before that is refused. One that was sent between the placing and the release is no copy, and places the hold.

**Tests.** `test_a_second_copy_of_a_placing_revives_no_hold_beside_another`

**Cost.** A label and a position for each released hold. A release from before cluster version 8 guards nothing.
