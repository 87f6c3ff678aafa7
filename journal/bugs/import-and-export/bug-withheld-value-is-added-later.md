# The console exported a document with a value that its user had withheld

**How it showed.** She withheld the tag `legal`, and a colleague then gave it to another hit. The dialog listed ten other tags, and her tick for those let that document go.

**Found by** a model that tested the console.

**Cause.** Only withheld families were checked again at the end of an export. The tick also covered values that the dialog didn't show.

**Fix.** Every withholding is checked again, and the dialog can unfold all values.

**Test.** `test_a_withheld_value_that_a_colleague_adds_stops_the_export`.
