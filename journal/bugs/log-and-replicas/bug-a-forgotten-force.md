# A: a force was accepted and forgotten

**How it showed.** The seeds had been replaced, and two voters had lost their disks. All three accepted a force, and the cluster stayed at `no_quorum`,
unless the survivor happened to be forced first.

**Cause.** A node began to recover only if it was a seed, its log named it, or Raft called it. An emptied voter that is no seed was therefore idle, and
a force applies only to a recovery under way. The route answered with success all the same.

**Fix.** A node also begins to recover if its marks name it as a member. And the route refuses with `conflict` whenever a node that is not ready would do nothing
with the force: it has no marks either, has recovered already, has a foreign disk, or hasn't read its log within ten seconds. The force is not kept
for later, since it would then apply to a wait that the operator has not seen.

**Tests.** `emptied_voters_that_are_no_seeds_can_be_forced_before_the_survivor` and `a_node_that_does_not_know_yet_that_it_votes_refuses_a_force_by_name`.

**Cost.** A new refusal of the route. A voter without log or marks that is no seed must be forced after the others.
