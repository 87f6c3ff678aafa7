# A salvage gave purged text of a closed matter

**How it showed.** One node was down during a write, a purge and the closing. A salvage of all folders gave its old replica as the matter, without a doubt.

**Found by** a model that tested the operator's tools.

**Cause.** The other nodes had deleted every trace. Their logs are no help, since a salvage is for when those are lost.

**Fix.** Each node keeps the last write and purge of closed and dropped collections in the file `ended`. A salvage withholds a shard that doesn't reach that purge, and names one that doesn't reach that write.

At first a node found the drops by comparing two of its cluster states, a second apart. It missed a collection that came and went between them, which failed the test once. The state now keeps the last purge of each dropped collection.

**Test.** `test_a_salvage_withholds_the_copies_that_missed_a_purge_before_the_end`.

**Cost.** A small file is rewritten at each closing. The numbers are the collection's, so a shard that had no part in the purge is withheld too, unless its folder is given alone.
