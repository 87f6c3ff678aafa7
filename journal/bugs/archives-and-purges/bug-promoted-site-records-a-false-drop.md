# A promoted site recorded a held matter as dropped

**How it showed.** Its first backup replaced the record that the matter was closed into another archive.

**Found by** a model that tested the operator's tools.

**Cause.** A follower's drop was remembered like an operator's.

**Fix.** It leaves no such trace.

**Test.** `test_a_promoted_site_records_no_drop_of_a_matter_that_is_closed_elsewhere`.
