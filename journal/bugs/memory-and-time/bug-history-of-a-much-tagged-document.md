# The history of a much tagged document takes time by the square of its tags

**How it showed.** With 60,000 tags it ran into its deadline. In the sweep, eight times the tags took 54 times the allocations.

**Found by.** A model that tested the limits, and the sweep.

**Cause.** Each patch was applied to the whole list, which was then copied for a revision, although only the last few fit on the page.

**Fix.** Patches that leave a caller's filter alone wait, and all but the last page of them are applied together.

**Test.** `more_patches_of_one_document` in the sweep. `patches_that_are_applied_together_give_the_same_page` compares the two ways.

**Cost.** None.
