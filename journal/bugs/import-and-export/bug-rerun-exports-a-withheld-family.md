# The export of a rerun had a family that was marked since

**How it showed.** A search withheld privileged families. An attachment that was no hit was marked later. The console refused the export of the result, but saved that of its rerun, with the attachment's message.

**Found by** a model that tested the clients.

**Cause.** The check read what was withheld from the page's address, which a rerun lacks.

**Fix.** For a rerun it is read from the receipt's filter.

**Test.** `test_the_export_of_a_rerun_stops_at_a_family_that_has_been_marked_since`.
