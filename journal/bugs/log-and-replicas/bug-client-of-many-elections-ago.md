# A client whose last answer was over 1,024 elections old was refused

**Found by** a model that read the runbook for admitted limits.

**How it showed.** The client got `conflict`, as after a rollback, until it forgot its place.

**Cause.** The state kept only the last 1,024 leader epochs, and a place that it can't find is not believed.

**Fix.** From version 8 on it keeps them all. No summary of a fixed size could do: a lost history may branch off inside any epoch, so the end of each must be known.

**Test.** `a_true_place_is_found_after_any_number_of_elections`

**Cost.** Each election adds about 50 bytes to the state for good. That is 50 MB after a million, or 27 years of a hundred a day. Epochs that were forgotten before the upgrade stay so.
