# A search that other nodes answer is `too_large` (partly open)

**How it showed.** Of three equal nodes, one or two refused a long listing for good, and the others answered it.

**Found by.** A model that checked a record of clients' requests.

**Cause.** A refusal was final if the search held half the limit and the node's charges were next to none. But the refusal came from the measured process, which differs from node to node.

**Fix.** An answer may take five eighths of the limit, and so may what a coordinator or a replica works in. Beyond that it is `too_large` on every node, whatever room there is.

**What is left.** The parsed body of a search may still take all that is free, and so may anything on a node below 192 MiB. Near that size equal nodes can disagree. Two wider cures failed:

| attempt | what happened |
|---|---|
| Only the ceiling of 85% is final | By reading: a search reserves step by step and is refused before it gets there, so a hopeless one would be told to try again for ever. |
| Five eighths for the whole request | Nodes of 64 and 384 MiB could no longer rerun searches that they had answered. |

**Test.** `equal_nodes_agree_on_which_answers_are_too_large`. `equal_nodes_agree_on_which_bodies_are_too_large` is expected to fail.

**Cost.** The nodes of the find answer up to 31,250 hits, where they had begun to disagree at about 31,750. On a large and empty node it is a little smaller.
