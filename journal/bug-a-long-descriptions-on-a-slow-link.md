# A: A voter behind a slow link never got commands with long descriptions of nodes

**How it showed.** A test committed 16 commands of nearly a megabyte each. A voter that returned over a link of 1 MiB/s never became ready.

**Cause.** Pages of the log are cut by an estimate, which took each node of an `AddNodes` for 200 bytes, however long its texts. So a page had many megabytes, and every call timed out.
A node only ever adds itself, so real clusters hardly met this.

**Fix.** The estimate counts the texts. Longer timeouts were tried first and did not help, since the voter heard of no leader, recovered again, and so began the transfer anew.

**Test.** `a_voter_gets_entries_with_long_descriptions_in_pages`.

**Cost.** None.
