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
| | the leader's repair loop | `Controller`. Only a search's second round is now called a repair |
| `replication` | `Budget`, `Shares`, `Loan` | `InFlightLimit`, `PeerLimits`, `Charge` |
| | roster, room, turns | `ReplicaTable`, `SpaceReservations`, `WorkLimits` |
| | `Follower`, `Tally`, `Share`, `Stretch` | `ReplicaDriver`, `QuorumTracker`, `ShardChanges`, `HistoryRange` |
| | admit a part, gather, `Run` | decode a part, apply in batches, `ApplyBatch` |
| | patience, chores, upkeep, condemn, stock up | `readiness_timeout`, garbage collection, maintenance, mark as damaged, prefetch |
| `protocol` | `Doubt`, `Testimony` | `ProofFailure`, `ShardResult` |
| | `Desk`, `Job`, obey | `TaskTable`, `RunningTask`, handle an order |
| | `Ask`, `Part`, `Target`, `Plan` | `NodeRequest`, `ShardRequest`, `ShardTarget`, `RoundPlan` |
| | `Basis`, `Batch`, `Spread`, `Progress` | `ScoringBasis`, `ReplyBatch`, `Multicast`, `ScanProgress` |
| | `Client`, `Fault`, `Goal`, `Leaders`, life | `Requester`, `AttemptFault`, `RankingGoal`, `CutoffEstimator`, boot id |
| | patience, a patient round | timeout, a round with long timeouts |
| `node` | notary, custody, `Writer` | `ReceiptSigner`, retention, `WriteTarget` |
| `consensus` | `Machine`, `Record`, `Request`, `Status` | `StateMachine`, `JournalRecord`, `LogRequest`, `LogStatus` |

The grid of relays and the forwarded calls moved from `consensus` to a new crate, `routing`. They had been part of the log only
because the log knows which nodes exist and which are silent, and it now tells a `Router` both. We did not put them in `transport`,
because the simulation replaces that crate's network and should still run the real routing. One tie remains: a forwarded call
travels as a request to the log's service, since giving it a service of its own would have kept older nodes from relaying.

Two places limit what one peer may hold to what is still free: the queues of frames in `transport`, and the writes in flight in
`replication`. We left them apart. They have one expression in common, and differ in what they do at the limit: the first drops
a frame once its queue is full, while the second refuses a request that would not fit. The counter and guard in `replication`
were a real copy, of `ByteAccount`, and are gone.

## The engine, the API and the programs

| crate | old | new |
|---|---|---|
| `model` | admit, `admit_search` and the like | validate, `validate_search`. Only the scheduler admits now |
| | wall, `Wall`, binds | access filter, `AccessFilter`, is enforced in |
| | `Selection`, `Rise`, `Side`, `Reported`, `Members`, `Role` | `TallySelection`, `CutoffChange`, `RankingKind`, `ReportResult`, `FamilySet`, `AccessRole` |
| `reference` | `Census`, `Contest`, `Relatives`, `Counter` | `StatisticsCollector`, `HitCollector`, `RelatedCollector`, `ReportCounter` |
| `index` | `Shard`, `Listing`, `Export`, `Import` | `ShardStore`, `FileListing`, `CheckpointExport`, `CheckpointImport` |
| | `Needs`, `Prepared`, `Sieve`, `Claim` | `RewriteCost`, `PreparedWrite`, `AttributeFilter`, `RewriteGuard` |
| | mark, strays, foreign | `Tombstone`, orphans, untrusted |
| `postings` | `Marks`, `Pace`, `Draft`, `Formula` | `DocSetBuilder`, `Pacer`, `UnpackedPostings`, `TermScorer` |
| | `Entry`, `Block`, `Batch`, a dictionary's mark | `TermEntry`, `DecodedBlock`, `ScoreBuffers` or `CandidateBatch`, sample |
| `server` | door, port, gate, need | `HttpOptions`, `Listener`, `auth`, `Permission` |
| | `Budget`, `Answers`, `Refusal`, `Visit` | `BodyMemory`, `ResponseMemory`, `ErrorResponse`, `AuthenticatedRequest` |
| `api` | `Reading` | `ReadingBody` |
| `client` | patience, insist, custody | timeout, `with_retries`, retention |
| `archive` | `Head`, `Tally`, `Corpus`, `Packer`, `Copied` | `ChainHead`, `DocumentCounts`, `SnapshotReader`, `RunWriter`, `BackupSummary` |
| `tideline` | via, door, custody, stand-in | connection, `http`, `records`, toy model |
| `bench` | door, `Greed`, `Step`, hold | entry node, `GreedyWorkload`, `RateStep`, `run_step` |
| `chaos` | errand, strike, sighting, witness | `Action`, inject a fault, `NodeObservation`, marker document |
| | `Caller`, `Client`, `Request`, `Reply`, `Truth` | `RecordingClient`, `VirtualUser`, `ApiCall`, `ApiReply`, `ExpectedCollections` |
| `corpus` | `Dice` | `SeededRng` |

## Scans and vectors

| crate | old | new |
|---|---|---|
| `scan` | circuit, allowance | shared scan, CPU budget |
| | `Rider`, `Catch`, alight, seat | `SweepQuery`, `SweepOutput`, deliver, participant |
| | `Stop`, `Backlog` | `ScanPosition`, `RescoreQueue` |
| | guess, `Guesser`, `Doubt`, fair hits | speculative cutoff, `Speculation`, `UnprovenSlice`, expected hits |
| | light and heavy searches | cheap and expensive searches |
| `vectors` | `Probe`, `Uppers`, `first_alike` | `CodedQuery`, `UpperBounds`, `first_duplicate` |
| all three, with `kernels` | least | threshold |

## The simulation and the fuzzers

| crate | old | new |
|---|---|---|
| `sim` | weather, sequel, amnesia, strike | `NetworkConditions`, `FollowUp`, `DataLoss`, inject |
| | custodian, `--shortages` | `RetentionClient`, `--scenario shortages` |
| `fuzz` | `Tap`, `Live` | `Interceptor`, `LiveNode` |
| `codec` | `v1::ledger` | `v1::state` |

## Searching and scheduling

| crate | old | new |
|---|---|---|
| `search` | `Line`, `Shift`, `Started`, `Advice` | `ReplyChannel`, `LeafTask`, `JobHandle`, `ScanAdvisor` |
| | way, `Aim`, `Standing`, blame | `Route`, `Strategy`, `NodeStatus`, record a fault |
| | home, chain of relief | preferred replica, chained declustering |
| | trust, price, debts | `Weight`, load score, shards in flight |
| | probation, rehearsal, mute | open circuit, health check, silent |
| | `Room`, `Claim`, `Ticket` | `ContentMemory`, `Reservation`, `Registration` |
| `scheduler` | door, line, patience, allowance | `Admission`, its queue, queue timeout, `MAX_LEAD` |
