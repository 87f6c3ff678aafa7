# Old and new names

We replaced the words that we had coined with the words that the field uses, in code, metrics and documents. No stored byte, message or
file in a data folder changed, so a few fields carry their old name in `#[serde(rename)]`. The journal's older entries keep the old
words, and the tables below translate them.

The problem was that a newcomer could search for none of our words, and that several of them (part, key, floor, doubt, budget) meant
different things in different crates. Each word now has one meaning.

## The cluster

| crate | old | new |
|---|---|---|
| (crates) | `host`, `wire`, `ledger`, `cutoff` | `runtime`, `transport`, `state`, `protocol` |
| `runtime` | `Host`, chance | `Env`, random numbers |
| | `Account`, `Fault`, `Purpose::Upkeep` | `ByteAccount`, `DiskFault`, `Purpose::Maintenance` |
| `transport` | `End`, `Outlet`, `Question`, lane | `StreamEnd`, `SenderGuard`, `CallRequest`, connection index |
| `routing` | parcel, `Depot`, way | `ForwardedCall`, `Router`, route |
| `state` | ledger, `Ledger` | cluster state, `ClusterState` |
| | `Shard`, `Node`, `Replica`, `Signer` | `ShardState`, `NodeState`, `ReplicaAssignment`, `SignerRecord` |
| | `ShardKey`, `Key`, `Keys` | `ShardRef`, `IdempotencyHash`, `IdempotencyTable` |
| | `Link`, `Pending`, `Progress`, `Restore` | `ChainLink`, `PendingWrite`, `CheckpointProgress`, `RestoreBatch` |
| | custody, `Deal` | retention, `PlacementOrder` |
| `consensus` | `Log::fresh`, a fresh ledger | `Log::read_index`, an up-to-date cluster state |
| | errand, `Trip`, `Served`, `Unserved` | `LeaderRequest`, `PendingRequest`, `LeaderReply`, `LeaderError` |
| | way, `Ways`, go-between | route, `LeaderRoutes`, relay |
| | feed, `Effect`, `Update` | `LogTail`, `AppliedCommand`, `LogUpdate` |
| | hearsay, advice, beat | `Liveness`, `Announcement`, the interval between announcements |
| | mark, marks | `BootstrapState`, the bootstrap disk (its folder is still called `marks`) |
| | a recovering voter's floor | `RecoveryTarget` |
| | `Ask`, `Report`, `Memory` (`Doubtful`, `Sound`) | `RecoveryRequest`, `VoterReport`, `Integrity` (`Unverified`, `Verified`) |
| | `Doubt`, deafness, heir, peace | `Suspicion`, `AppendPause`, successor, grace period |
| `replication` | `Budget`, `Shares`, `Loan` | `InFlightLimit`, `PeerLimits`, `Permit` |
| | roster, room, turns | `ReplicaTable`, `SpaceReservations`, `WorkLimits` |
| | `Follower`, `Tally`, `Share`, `Stretch` | `ReplicaDriver`, `QuorumTracker`, `ShardChanges`, `HistoryRange` |
| | admit a part, gather, `Run` | decode a part, apply in batches, `ApplyBatch` |
| | patience, chores, upkeep, condemn, stock up | `readiness_timeout`, garbage collection, maintenance, mark as damaged, prefetch |
| `protocol` | `Doubt`, `Testimony` | `ProofFailure`, `ShardResult` |
| | `Desk`, `Job`, obey | `TaskTable`, `RunningTask`, handle an order |
| | `Ask`, `Part`, `Target`, `Plan` | `NodeRequest`, `ShardRequest`, `ShardTarget`, `RoundPlan` |
| | `Basis`, `Batch`, `Spread`, `Progress` | `ScoringBasis`, `ReplyBatch`, `Multicast`, `ScanProgress` |
| | `Client`, `Fault`, `Leaders`, life | `Requester`, `AttemptFault`, `CutoffEstimator`, boot id |
| | patience, a patient round | timeout, a round with long timeouts |
| `node` | notary, custody, `Writer` | `ReceiptSigner`, retention, `WriteTarget` |
