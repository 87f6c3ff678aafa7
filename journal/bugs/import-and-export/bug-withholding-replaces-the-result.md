# “Withhold them” brought other documents and fields into an export

**How it showed.** It dropped a named snapshot, so later documents were exported. It drew a coded sample anew, and it ticked the fields that the user had unticked.

**Found by** a model that tested the console.

**Cause.** The button searched again at the newest snapshot, since the marks may be newer than the result, and then opened the dialog afresh.

**Fix.** A sample and a named snapshot keep their snapshot. Documents that were marked later are left out by their ids, and a sample shrinks by as many as it loses. The dialog keeps its ticks.

**Test.** `test_withholding_keeps_the_snapshot_that_the_user_named`, `test_withholding_from_a_coded_sample_draws_no_other` and `test_an_unticked_field_stays_out_after_withholding`.

**Cost.** The receipts of such an export name the ids that were marked later.

**Later finds,** by a model that tested this fix. A sample's snapshot outlived it, and now lasts only until the next search. Words that were typed and not searched for replaced the result, and are now ignored.
With one hit for each thread, [the thread's next document moved up](bug-withholding-lets-the-next-move-up.md).
