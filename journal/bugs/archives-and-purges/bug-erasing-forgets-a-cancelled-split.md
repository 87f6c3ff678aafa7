# `erasing` was empty for a moment when a cancelled split began again

**How it showed.** A node with a child of a split died. The split was cancelled, and a document was purged. When the split began again, the waiting `tideline purge` ended, although that node had the text.

**Found by** a model that tested the core.

**Cause.** The new children took over the former holders, but knew of no purge until they were chained. The former holders of an outgoing parent were likewise missed by a purge after the switch.

**Fix.** The holders and former holders of both kinds of shard count as erasing by the purges of the whole collection.

**Test.** `the_nodes_of_a_cancelled_split_stay_erasing_when_it_begins_again`

**Cost.** If a collection has ever had a purge, `erasing` names the children's nodes from the beginning of a split, and not only once they are chained.
