# A late overlay lifted a mark that had been loaded again

**How it showed.** A wrong overlay was delayed, and the right one was loaded to take it back. The wrong one then lifted the mark.

**Found by** a model that tested the clients.

**Cause.** The right one found the document unchanged and wrote nothing, so nothing was later than the wrong one's date.

**Fix.** A load that replaces *affirms* its unchanged records in the log, if they name an attribute that can protect. See [the decision](../../a-request-keeps-its-date.md).

**Test.** `test_a_change_that_comes_late_or_twice_undoes_no_other`, and `an_affirmation_overtakes_the_guards_of_its_ids_and_once_forgotten_all_older_ones`.

**Cost.** One entry of the log for each such batch, with five bytes for each id.
