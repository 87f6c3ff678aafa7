# Cluster version 8

Release 0.10.0 mends bugs, and gets one new version of the cluster, 8, and one of archives, 5. Most of those bugs came from code
that inferred a fact which nobody had recorded, so the new version mostly records facts. Each part's own entry has its exact fields.

## Rules for all of them

- An absent field means what older data meant. Old logs replay as they ran, and a new rule of the state begins at the position of `RaiseVersion(8)`.
- A rule may not draw a random number or read a clock. The proposer does, and puts the value into the command.
- A running cluster is at version 7 or 8. It takes 8 as soon as all its nodes support it. Until then a node writes nothing to its disk,
  and sends nothing to a peer, that 0.9.0 would misread. A request that needs 8 is refused with `conflict`, which names the nodes in the way.
- A cluster below version 7 is stopped, and raises its version before it serves.
- What a rolling upgrade alone needs is kept in modules named `from_version_7`, which the release after 0.10.0 deletes.
- Until 0.10.0 is released, all of this may change without a migration. No fixture is made of it before then.
