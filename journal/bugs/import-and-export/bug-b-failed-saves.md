# B: The console named only the last failed save

**How it showed.** Of several changes that failed, one was named, and "Saved." from an earlier one stayed on the page.

**Cause.** Failures went into the box for a search's error, which holds one message and is emptied by the next page or search.

**Fix.** Each failure gets a line of its own, which stays until it is dismissed, and hides "Saved.".

**Test.** `test_every_failed_save_is_named_until_it_is_dismissed`. **Cost.** None.
