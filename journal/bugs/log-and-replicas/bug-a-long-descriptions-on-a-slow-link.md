# A: A voter behind a slow link never got commands with long descriptions of nodes

**How it showed.** A test committed 16 commands of nearly a megabyte each. A voter that returned over a link of 1 MiB/s never became ready.

**Cause.** Pages of the log are cut by an estimate, which took each node of an `AddNodes` for 200 bytes, however long its texts. So a page had many megabytes, and every call timed out.
A node only ever adds itself, so real clusters hardly met this. But a large call could also keep timing out by itself, since its timeout came only from the call before it.

**Fix.** The estimate counts the texts, and a call gets another second for each 256 KiB of its entries. Neither the estimate nor longer timeouts were enough alone.

**Test.** `a_voter_gets_entries_with_long_descriptions_in_pages`.

**Cost.** A full page of entries that the network loses is sent again two seconds later than before.
