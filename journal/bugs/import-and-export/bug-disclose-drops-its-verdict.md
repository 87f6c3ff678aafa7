# `disclose` kept quiet about a package that would not verify

**How it showed.** It found the package undecided and exited with 0, so the other side was the first to read "NOT VERIFIED". Besides, a matter that was laid out by the guide could get no package, a refusal suggested a flag that `disclose` lacks, and after a purge `--accept-contents` waived real warnings along with the doubts.

**Found by** a model that played a firm through a year. The last was a known issue.

**Cause.** The verdict was filtered out as no error. The guide had lost its sentence on `cluster_by`, and both commands shared one text.

**Fix.** It warns of each such receipt. The guide and the refusal say what a package needs. `--unrelated` waives only the doubts about the purged documents that it names.

**Test.** `test_disclose_says_that_a_package_will_be_undecided` and `test_naming_a_purged_document_waives_no_other_warning_of_a_package`.
