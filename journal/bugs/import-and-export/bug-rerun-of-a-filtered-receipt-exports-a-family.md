# The export of a reviewer's rerun search has a family that was marked since (open)

**How it shows.** A reviewer with a filter saves the receipt of a search that withholds families. An attachment is then marked. Counsel reruns the receipt in the console, and the export has that attachment's message.

**Found by** a model that tested the console.

**Cause.** `familiesWithheldBy` keeps the reviewer's forced filter inside `related`, so the check asks for a member that is both privileged and not. No cure has been tried.

**Test.** `test_the_rerun_of_a_reviewers_search_exports_no_withheld_family`, which is expected to fail.
