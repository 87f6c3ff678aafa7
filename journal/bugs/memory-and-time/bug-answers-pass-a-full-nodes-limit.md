# The shares that clients are assured of took a full node past its memory limit

**How it showed.** Documents had filled a node of 128 MiB. Unfinished bodies and one search for 16 MB of text then took it to 135 MiB, and one search for texts of control characters to 160.

**Found by.** A model that read the journal. It was then staged on a real node.

**Cause.** Each budget for clients had a share that was never refused, and that may be one large body or answer. Nothing looked whether the process had room for those together.
The documents that a search fetches were limited only to a quarter of the node, and were checked when they had all arrived. An answer's estimate left out JSON's escapes, which can make a text six times as long.

**Fix.** A large fetch checks the process after each page, and a large search's body after each chunk. Batches and single documents check it before they are encoded, as searches did, and the estimate counts escapes.
Once the process is within a 32nd of its limit, a budget that holds anything is assured of only 256 KiB.

**Test.** `test_the_shares_that_clients_are_assured_of_keep_a_full_node_within_its_limit`.

**Cost.** The texts of an answer are read twice more, to count the escapes. A very large document is `overloaded` on a node that has no room for its JSON. A node that is over half full measures its process for each such share beyond 256 KiB.
