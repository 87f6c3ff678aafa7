# The export of a reviewer's rerun search had a family that was marked since

**How it showed.** A reviewer with a filter saved the receipt of a search that withholds families. An attachment was then marked. Counsel reran the receipt in the console, and the export had that attachment's message.

**Found by** a model that tested the console.

**Cause.** `familiesWithheldBy` kept the reviewer's forced filter inside `related`, so the check asked for a member that was both privileged and not.

**Fix.** The check takes the forced filter out of each `related`. It knows that filter by its place, as the last part both of the whole filter and of the inner one. A search of the same shape by someone without a filter only gets a stricter check.

**Test.** `test_the_rerun_of_a_reviewers_search_exports_no_withheld_family`.
