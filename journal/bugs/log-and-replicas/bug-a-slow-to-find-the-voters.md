# A: Nodes that started before the voters took half a minute to find them

**How it showed.** Of 40 processes that were restarted together, the last came 14 s late. The voters were ready 2 s after it, and the others 38 s after it.

**Cause.** A starting node polls the voters in turn, and then the 16 other nodes of its marks, for more than a second each. Those were all waiting too.
[The roll call](bug-a-absent-witness.md) made that likelier, because there is no leader until the last node is back.

**Fix.** The voters have every other turn.

**Test.** `nodes_that_start_before_the_voters_find_them_soon`.

**Cost.** A node whose known voters are all gone takes up to twice as long to try all the others.
