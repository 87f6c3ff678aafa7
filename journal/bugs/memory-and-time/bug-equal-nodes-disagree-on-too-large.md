# A search that other nodes answer is `too_large` (partly open)

**How it showed.** Of three equal nodes, one or two refused a long listing for good, and the others answered it.

**Found by.** A model that checked a record of clients' requests.

**Cause.** A refusal was final if the search held half the limit and the node's charges were next to none. But the refusal came from the measured process, which differs from node to node.

**Fix.** What a coordinator or a replica works in may take five eighths of the limit, and is `too_large` beyond that on every node, whatever room there is. An empty node has that much.

**What is left.** The parsed body of a search may still take all that is free, so near that size equal nodes can disagree. Two wider cures failed:

| attempt | what happened |
|---|---|
| Only the ceiling of 85% is final | By reading: a search reserves step by step and is refused before it gets there, so a hopeless one would be told to try again for ever. |
| Five eighths for the whole request | Nodes of 64 and 384 MiB could no longer rerun searches that they had answered. |

**Test.** `equal_nodes_agree_on_which_answers_are_too_large`. `equal_nodes_agree_on_which_bodies_are_too_large` is expected to fail.

**Cost.** An answer of between 62 and about 75% of the limit, which only an empty node could hold, is now refused.
