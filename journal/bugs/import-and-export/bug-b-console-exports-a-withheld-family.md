# B: The console exported a family that it said it withheld

**How it showed.** An attachment that was no hit was marked as privileged after the search. Its parent was exported, under the chip that says that such families are withheld.

**Found by** a tester of the clients.

**Cause.** The last check looked only at whether an exported document itself had been marked.

**Fix.** It also asks, at the newest snapshot, whether one of them is in a family that is withheld.

**Test.** `test_nothing_is_exported_if_a_relative_that_is_no_hit_joins_a_withholding`.

**Cost.** One more search for each 50,000 documents.
