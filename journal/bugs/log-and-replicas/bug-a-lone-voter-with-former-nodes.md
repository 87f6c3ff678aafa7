# A: A lone voter that knew of a former node didn't listen for later ones

**How it showed.** A cluster of two shrank to one node, and then grew to three. The first node went back whole to when it was alone, and at once served without the later writes,
although the other voters were running and in reach.

**Cause.** It listened for callers only if it knew of no other node. But its seeds, or its `peers.toml`, still named the node that had been removed.

**Fix.** It also listens whenever its log names no other member. It stops early if the caller is a voter that it knows, since the recovery asks that one.

**Test.** `a_voter_that_goes_back_whole_to_when_it_was_alone_listens_although_it_knows_of_a_former_node`.

**Cost.** The only voter of such a cluster starts two seconds later. So does that of a cluster below version 4 which has other nodes.
