# After going back, the replaced site recorded a held matter as dropped

**How it showed.** A promoted site closed a matter into a separate archive. After the way back its next backup replaced that record with a drop, and the site in charge was shut out. Release 0.9.0 refused that backup.

**Found by** a model that tested the operator's tools.

**Cause.** A record's owner outranked the archive's for good, and a promotion passes on only the records that it follows.

**Fix.** Each owner of the whole archive has a `turn`, and a record's owner counts only within the turn in which it was named. Rewriting every record instead would have made a promotion that is killed leave some behind.

**Test.** `test_going_back_shuts_the_second_site_out_of_what_it_has_closed_apart`, and the fact `Turn` of the model.

**Cost.** One more reading of the archive's owner for each collection that is promoted.
