# A force that lost a hold stopped the backups of a matter that was closed apart

**How it showed.** The next change of its holds was refused, as if another cluster had its last writes.

**Found by** a model that tested the operator's tools.

**Cause.** Any lost record that points to another archive counted as a loss of the writes there.

**Fix.** A matter that is still closed into that very archive may replace the record, since the new one points there too. Once it is open the log no longer says where it was, so that case stays open.

**Test.** `test_backups_of_a_matter_that_is_closed_apart_go_on_after_a_force_lost_its_hold`.

**Cost.** None.
