# The console gave a late write a new date

**How it showed.** A second try of Tag all lifted a mark that a colleague had set since the first. A mark also went into a new collection of the same name.

**Found by** a model that read the cures for late requests.

**Cause.** Every request that was refused as late was sent again with a newer position. Only the tags of one document kept their date.

**Fix.** One place in `api.js` does as the other clients do: only the first try of a write with an idempotency key gets a newer position, and never after a drop.

**Test.** `test_a_second_try_of_tag_all_undoes_no_later_mark`, `test_a_mark_goes_into_no_new_collection_of_the_same_name`.

**Cost.** None.
