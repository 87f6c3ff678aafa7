# F: A search whose key had not been checked ended as `incomplete`, with no audit line

**How it showed.** The check of the promises found searches with a valid key that got `incomplete` and had no line in the audit
log: up to 144 in one run. Each had gone to a node that had just started without a quorum.

**Cause.** The fix of E20. Such a node doesn't know the key yet, so it can't name it in a line. It used to answer `no_quorum`, as
the guide says of a key that can't be checked. At the deadline it now gave the error of a search that has been let in.

**Fix.** It answers `no_quorum` again, still at the deadline. Such a request is given nothing and changes nothing, and is counted as
a stranger's is. A line for it would let anyone fill the disk of a node that has no quorum.

**Test.** `a_deadline_covers_the_wait_for_the_log`, which had asked for the wrong code, and now also asks for the deadline to be named.

**Cost.** None.
