# The console's export of a rerun had documents with a withheld value

**Found by** a model that read the console's code.

**How it showed.** An export withheld the tag `legal`, and another document got that tag later. The export of its rerun had that document, once the user ticked that no tag is a mark of privilege. The export of the search itself stops there.

**Cause.** Of a receipt's filter, only the negations of `related` were checked again at the newest snapshot.

**Fix.** Its other negations are too. A receipt doesn't say which of them withhold, and "not yet reviewed" soon holds for none of a sample. So the dialog names the condition, and the user may waive it for the documents that it has counted.

**Test.** `test_the_export_of_a_rerun_stops_at_a_withheld_value_that_was_added_since`.
