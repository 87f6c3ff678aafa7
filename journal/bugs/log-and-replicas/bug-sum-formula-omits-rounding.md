# The published formula of a weighted sum omitted a rounding

**How it showed.** With the weights 1 and 0.3, a third of the scores differed in their last bits from the formula in `scores.md`.

**Found by** a model that tested the searches.

**Cause.** The weights are rounded to f32, and the page didn't say so.

**Fix.** Scores are frozen, so the page was corrected.

**Test.** `test_a_weighted_sum_has_the_bits_of_the_published_formula` evaluates the page's own formula.

**Cost.** None.
