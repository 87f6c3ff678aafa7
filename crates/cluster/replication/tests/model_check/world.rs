//! The modelled cluster. To show that a rule of the cluster state is needed, commands are falsified so that
//! they pass it. The production code therefore needs no switches.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use tideline_model::{CollectionId, Digest, NodeId, ShardId, Snapshot};
use tideline_replication::Lease;
use tideline_state::{
    Backlog, CheckpointProgress, ClusterState, CollectionSpec, Command, Commit, IdempotencyHash,
    IdempotencyTable, Incarnation, NodeSpec, PartCopies, ShardRef, ShardState,
};

pub const NODES: [NodeId; 4] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4)];
const LEAVER: NodeId = NODES[0];
const OTHER_LEAVER: NodeId = NODES[2];
const NEWCOMER: NodeId = NODES[3];
/// Created after the nodes have been added and have registered.
const SHARD: ShardRef = ShardRef { collection: CollectionId(6), shard: ShardId(0) };
const NEVER: Snapshot = Snapshot(u64::MAX);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    CommitNeedsMajority,
    CommitNeedsNewMajority,
    CopiesAreOfCurrentStart,
    ExpiredCommitIsRefused,
    KeysAreRemembered,
    PartIsKeptUntilExpiry,
    PartIsKeptUntilTrimmed,
    CollectAfterRegistering,
    ReportOnlyCheckpoints,
    ReportIsOfCurrentStart,
    ReportIsOfCurrentTenure,
    TrimNeedsMajority,
    NewcomerCatchesUp,
    DeleteOnlyWhenTold,
    ReplayBeforeServing,
    StateHoldsRegistration,
    FetchedPartIsStored,
    AnswerNeedsNotes,
    AnswerNeedsNewMajority,
    NoteNeedsPart,
    NotesHaveNoGap,
    RejoinNotesQueue,
    ReportIsRecorded,
}

/// How many of each kind of event may happen.
#[derive(Clone, Copy)]
pub struct Scenario {
    pub writes: u8,
    /// How many ticks the log may get. If there are any, parts expire after two positions, or sooner if a
    /// holder asks. If there are none, parts never expire.
    pub ticks: u64,
    /// Crashes and lost disks. A disk is lost only when the last one to be lost has rejoined.
    pub failures: u8,
    pub fails_by: &'static [Step],
    pub moves: u8,
    /// Whether a move adds a fourth replica, and takes none away.
    pub adds_replica: bool,
    /// Whether the move is replaced once, by one that keeps its target and takes another replica away.
    pub redirects: bool,
    /// Whether a replica checkpoints each write as it applies it.
    pub saves_at_once: bool,
    /// Whether one report may be held up for any time.
    pub late_report: bool,
    /// Whether a majority's checkpoints always suffice to trim.
    pub trims_eagerly: bool,
    /// Whether writes are noted and acknowledged after their commits.
    pub notes: bool,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Store(u8, NodeId),
    Commit(u8),
    Note(u8, NodeId),
    /// The first try answers by the cluster state of the commit, which is stale. A resend may have a fresh one.
    Acknowledge(u8, StateSeen),
    Tick,
    /// A holder asks the log to expire a write, which it may do at any moment.
    Expire(u8),
    Collect(NodeId, StateSeen),
    Replay(NodeId),
    Copy {
        to: NodeId,
        from: NodeId,
    },
    Checkpoint(NodeId),
    Serve(NodeId, StateSeen),
    Report(NodeId),
    SendLateReport(NodeId),
    DeliverLateReport,
    Crash(NodeId),
    LoseDisk(NodeId),
    Register(NodeId),
    StartMove,
    CancelMove,
    RedirectMove,
    Delete(NodeId),
}

/// The cluster state that a node acts on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StateSeen {
    Fresh,
    /// The cluster state from just before the last write.
    Stale,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct World {
    cluster_state: Arc<ClusterState>,
    stale_cluster_state: Arc<ClusterState>,
    keys: IdempotencyTable,
    nodes: BTreeMap<NodeId, Node>,
    /// For each write that has begun, its expiry and who has said that they stored it.
    attempts: BTreeMap<u8, (Snapshot, BTreeSet<(NodeId, Incarnation)>)>,
    committed: Vec<(Snapshot, u8)>,
    /// For each committed write that is not acknowledged yet, the shard at its commit, and who has confirmed a note.
    noting: BTreeMap<u8, (Arc<ShardState>, BTreeSet<NodeId>)>,
    late_report: Option<(NodeId, Incarnation, CheckpointProgress)>,
    failures: u8,
    moves: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Node {
    incarnation: Option<Incarnation>,
    parts: BTreeMap<u8, Lease>,
    notes: BTreeSet<Snapshot>,
    /// The last write that the file `followed` covers.
    recorded: Snapshot,
    applied: Snapshot,
    durable: Snapshot,
    serves: bool,
    /// From the loss of its disk until it serves again, the node is the failed minority.
    has_failed: bool,
}

impl Scenario {
    fn lacks(&self, rule: Rule) -> bool {
        self.without == Some(rule)
    }
}

impl World {
    pub fn new(scenario: &Scenario) -> Self {
        let mut world = World::default();
        world.log(Command::AddNodes(NODES.map(|id| NodeSpec { id, ..NodeSpec::default() }).into()));
        for node in NODES {
            world.nodes.insert(node, Node { serves: node != NEWCOMER, ..Node::default() });
            world.register(node);
        }
        let spec = CollectionSpec { shards: Some(1), ..CollectionSpec::default() };
        world.log(Command::CreateCollection { spec, seen: Snapshot(0) });
        if scenario.adds_replica {
            world.log(Command::RaiseReplicas { collection: SHARD.collection, replicas: 4 });
        }
        if scenario.moves == 0 {
            world.nodes.remove(&NEWCOMER);
        }
        World { stale_cluster_state: world.cluster_state.clone(), ..world }
    }

    /// Each write is on the disks of a majority of the replicas, counting one that has just failed.
    pub fn every_write_is_safe(&self) -> bool {
        let shard = self.shard();
        self.committed.iter().all(|&(number, write)| {
            let has_part = |node: &Node| number > shard.trimmed.number && node.parts.contains_key(&write);
            let replicas = shard.replicas.iter().map(|replica| &self.nodes[&replica.node]);
            replicas.filter(|node| node.has_failed || node.durable >= number || has_part(node)).count()
                > shard.replicas.len() / 2
        })
    }

    /// A majority of the replicas, counting one that has just failed, could each show without the log that an
    /// acknowledged write was committed, what it holds, and what came before it.
    pub fn every_acknowledged_write_is_evident(&self) -> bool {
        let shard = self.shard();
        let mut acknowledged = self.committed.iter().filter(|(_, write)| !self.noting.contains_key(write));
        acknowledged.all(|&(number, write)| {
            let queue = || shard.pending.iter().map(|it| it.link.number).take_while(|&it| it <= number);
            let is_noted =
                |node: &Node| number > shard.trimmed.number && queue().all(|it| node.notes.contains(&it));
            let is_evident = |node: &Node| match node.durable >= number {
                true => is_noted(node) || node.recorded >= number,
                false => is_noted(node) && node.parts.contains_key(&write),
            };
            let replicas = shard.replicas.iter().map(|replica| &self.nodes[&replica.node]);
            replicas.filter(|node| node.has_failed || is_evident(node)).count() > shard.replicas.len() / 2
        })
    }

    pub fn no_write_is_doubled(&self) -> bool {
        self.committed.iter().map(|(_, write)| write).collect::<BTreeSet<_>>().len() == self.committed.len()
    }

    /// Whether all failures and moves have happened, and all writes have been trimmed and their parts deleted.
    pub fn is_finished(&self, scenario: &Scenario) -> bool {
        let has_moved = self.shard().replicas.iter().any(|replica| replica.node == NEWCOMER);
        let leaver = if scenario.redirects { OTHER_LEAVER } else { LEAVER };
        let has_left = self.shard().holder(leaver).is_none();
        (self.committed.len(), self.failures, self.moves)
            == (scenario.writes.into(), scenario.failures, scenario.moves)
            && has_moved == (scenario.moves > 0)
            && has_left == (scenario.moves > 0 && !scenario.adds_replica)
            && self.shard().pending.is_empty()
            && self.noting.is_empty()
            && self.nodes.values().all(|node| node.parts.is_empty() && !node.has_failed)
    }

    pub fn steps(&self, scenario: &Scenario) -> Vec<Step> {
        use Step::*;
        let mut steps = vec![Tick, DeliverLateReport, StartMove, CancelMove];
        steps.extend(scenario.redirects.then_some(RedirectMove));
        steps.extend((0..scenario.writes).map(Commit));
        steps.extend((0..scenario.writes).filter(|_| scenario.ticks > 0).map(Expire));
        if scenario.late_report && self.late_report.is_none() {
            steps.push(SendLateReport(if scenario.moves > 0 { NEWCOMER } else { NODES[1] }));
        }
        for &write in self.noting.keys() {
            steps.extend(self.nodes.keys().map(|&node| Note(write, node)));
            steps.extend([StateSeen::Fresh, StateSeen::Stale].map(|seen| Acknowledge(write, seen)));
        }
        for &node in self.nodes.keys() {
            steps.extend((0..scenario.writes).map(|write| Store(write, node)));
            steps.extend(
                [StateSeen::Fresh, StateSeen::Stale]
                    .into_iter()
                    .flat_map(|it| [Collect(node, it), Serve(node, it)]),
            );
            steps.extend(self.nodes.keys().map(|&from| Copy { to: node, from }));
            steps.extend([Replay, Checkpoint, Report, Register, Delete].map(|step| step(node)));
        }
        if self.failures < scenario.failures {
            steps.extend(scenario.fails_by);
        }
        steps
    }

    /// `None` if the step isn't possible.
    pub fn after(&self, scenario: &Scenario, step: Step) -> Option<World> {
        let mut next = self.clone();
        match step {
            Step::Store(write, node) => next.store(scenario, write, node)?,
            Step::Commit(write) => next.commit(scenario, write)?,
            Step::Note(write, node) => next.note(scenario, write, node)?,
            Step::Acknowledge(write, seen) => next.acknowledge(scenario, write, seen)?,
            Step::Tick => next
                .log(Command::Tick(Some(self.cluster_state.ticks() + 1).filter(|&n| n <= scenario.ticks)?)),
            Step::Expire(write) => next.log(Command::Expire(self.attempts.get(&write)?.0)),
            Step::Collect(node, seen) => next.collect(scenario, node, seen)?,
            Step::Replay(node) => next.replay(scenario, node)?,
            Step::Copy { to, from } => next.copy(to, from)?,
            Step::Checkpoint(node) => next.node(node).durable = self.nodes[&node].applied,
            Step::Serve(node, seen) => next.serve(scenario, node, seen)?,
            Step::Report(node) => {
                if !scenario.lacks(Rule::ReportIsRecorded) {
                    next.record_history(scenario, node);
                }
                next.deliver(scenario, self.report(scenario, node)?)
            }
            Step::SendLateReport(node) => next.late_report = Some(self.report(scenario, node)?),
            Step::DeliverLateReport => next.deliver(scenario, self.late_report?),
            Step::Crash(node) => next.crash(node),
            Step::LoseDisk(_) if self.nodes.values().any(|node| node.has_failed) => return None,
            Step::LoseDisk(node) => {
                *next.node(node) = Node { has_failed: true, ..Node::default() };
                next.failures += 1;
            }
            Step::Register(node) if self.nodes[&node].incarnation.is_some() => return None,
            Step::Register(node) => {
                next.register(node);
                next.record_history(scenario, node);
            }
            Step::StartMove | Step::CancelMove => next.plan_move(scenario, step == Step::StartMove)?,
            Step::RedirectMove => next.redirect_move()?,
            Step::Delete(node) => next.delete(scenario, node)?,
        }
        // Where parts never expire, collecting at once is the worst case, and saves many states.
        for &node in self.nodes.keys().filter(|_| scenario.ticks == 0) {
            next.collect(scenario, node, StateSeen::Fresh);
        }
        Some(next)
    }

    fn store(&mut self, scenario: &Scenario, write: u8, id: NodeId) -> Option<()> {
        let incarnation = self.active(id)?;
        // The writes are interchangeable, so they begin in order. Storing a part after its commit is left
        // out, because it acts like a fetch.
        if write > self.attempts.len() as u8 || self.committed.iter().any(|done| done.1 == write) {
            return None;
        }
        let expires = if scenario.ticks > 0 { self.cluster_state.expiry_after(2) } else { NEVER };
        let (expires, holders) = self.attempts.entry(write).or_insert((expires, BTreeSet::new()));
        holders.insert((id, incarnation));
        let expires = if scenario.lacks(Rule::PartIsKeptUntilExpiry) { Snapshot(0) } else { *expires };
        let lease = self.node(id).parts.entry(write).or_insert(Lease::Until(expires));
        *lease = lease.extended(Lease::Until(expires));
        Some(())
    }

    /// Delivers a write's commit, which may happen at any time and more than once.
    fn commit(&mut self, scenario: &Scenario, write: u8) -> Option<()> {
        let (mut expires, holders) = self.attempts.get(&write)?.clone();
        let mut holders: Vec<_> = holders.into_iter().collect();
        let current = |node| (node, self.cluster_state.incarnation(node).expect("all have registered"));
        match scenario.without {
            Some(Rule::CommitNeedsMajority) => holders = NODES.map(current).into(),
            Some(Rule::CommitNeedsNewMajority) => holders.push(current(NEWCOMER)),
            Some(Rule::CopiesAreOfCurrentStart) => holders.iter_mut().for_each(|it| *it = current(it.0)),
            Some(Rule::ExpiredCommitIsRefused) => expires = NEVER,
            Some(Rule::KeysAreRemembered) => self.keys = IdempotencyTable::default(),
            _ => {}
        }
        let digest = name(write);
        let key = IdempotencyHash::drawn(write.into());
        let before = self.cluster_state.clone();
        let parts = vec![PartCopies {
            shard: SHARD.shard,
            name: digest,
            bytes: 1,
            changes: digest,
            ids: Default::default(),
            holders,
        }];
        self.log(Command::Commit(Commit {
            collection: SHARD.collection,
            key,
            digest,
            expires,
            parts,
            ..Commit::default()
        }));
        (self.cluster_state.position() > before.position()).then_some(())?;
        self.committed.push((self.cluster_state.position(), write));
        if scenario.notes {
            self.noting.insert(write, (Arc::new(self.shard().clone()), BTreeSet::new()));
        }
        // Forgetting who really stored the write saves states. A duplicate commit is likeliest to be accepted
        // if it names every node, so that is the case to check.
        self.attempts
            .insert(write, (expires, NODES.map(|node| (node, before.incarnation(node).unwrap())).into()));
        if scenario.failures > 0 {
            self.stale_cluster_state = before;
        }
        Some(())
    }

    fn note(&mut self, scenario: &Scenario, write: u8, id: NodeId) -> Option<()> {
        let (number, node) = (self.number_of(write), &self.nodes[&id]);
        node.incarnation?;
        let has_write = node.parts.contains_key(&write) || node.durable >= number;
        (has_write || number <= self.shard().trimmed.number || scenario.lacks(Rule::NoteNeedsPart))
            .then_some(())?;
        let first = if scenario.lacks(Rule::NotesHaveNoGap) { number } else { Snapshot(0) };
        self.note_queue(id, first..=number);
        self.noting.get_mut(&write)?.1.insert(id);
        Some(())
    }

    fn acknowledge(&mut self, scenario: &Scenario, write: u8, seen: StateSeen) -> Option<()> {
        let (at_commit, noters) = self.noting.remove(&write)?;
        let shard = if seen == StateSeen::Fresh { self.shard() } else { &at_commit };
        let is_excused = |node| node == NEWCOMER && scenario.lacks(Rule::AnswerNeedsNewMajority);
        let is_noted = shard.has_quorum(|replica| noters.contains(&replica.node) || is_excused(replica.node));
        let is_trimmed = self.number_of(write) <= shard.trimmed.number;
        (is_noted || is_trimmed || scenario.lacks(Rule::AnswerNeedsNotes)).then_some(())
    }

    fn note_queue(&mut self, id: NodeId, numbers: RangeInclusive<Snapshot>) {
        let queue = Vec::from_iter(self.shard().pending.iter().map(|write| write.link.number));
        self.node(id).notes.extend(queue.into_iter().filter(|number| numbers.contains(number)));
    }

    fn record_history(&mut self, scenario: &Scenario, id: NodeId) {
        if scenario.notes {
            self.node(id).recorded = self.shard().last_write();
        }
    }

    fn number_of(&self, write: u8) -> Snapshot {
        self.committed.iter().find(|it| it.1 == write).expect("the write is committed").0
    }

    fn collect(&mut self, scenario: &Scenario, id: NodeId, seen: StateSeen) -> Option<()> {
        let is_hasty = scenario.lacks(Rule::CollectAfterRegistering);
        let cluster_state =
            if is_hasty { self.cluster_state.clone() } else { self.seen_by(scenario, id, seen)? };
        let review = |(&write, lease): (&u8, &Lease)| {
            let looks_for =
                if scenario.lacks(Rule::PartIsKeptUntilTrimmed) { Digest::default() } else { name(write) };
            Some((write, lease.reviewed(SHARD, looks_for, &cluster_state)?))
        };
        self.node(id).parts = self.nodes[&id].parts.iter().filter_map(review).collect();
        let stays =
            |&number: &Snapshot| Lease::Committed(number).reviewed(SHARD, Digest::default(), &cluster_state);
        self.node(id).notes.retain(|number| stays(number).is_some());
        Some(())
    }

    fn replay(&mut self, scenario: &Scenario, id: NodeId) -> Option<()> {
        self.active(id)?;
        let next = *self.shard().pending_after(self.nodes[&id].applied).next()?;
        let number = next.link.number;
        let write = next.part.0[0];
        let is_found =
            self.shard().holders().any(|holder| self.nodes[&holder.node].parts.contains_key(&write));
        if !is_found || self.nodes[&id].applied < self.shard().trimmed.number {
            return None;
        }
        let node = self.node(id);
        if !scenario.lacks(Rule::FetchedPartIsStored) {
            node.parts.insert(write, Lease::Committed(number));
        }
        node.applied = number;
        if scenario.saves_at_once {
            node.durable = number;
        }
        Some(())
    }

    fn copy(&mut self, to: NodeId, from: NodeId) -> Option<()> {
        self.active(to)?;
        let durable = Some(self.nodes[&from].durable).filter(|&durable| durable > self.nodes[&to].applied)?;
        let node = self.node(to);
        node.applied = durable;
        node.durable = durable;
        Some(())
    }

    fn serve(&mut self, scenario: &Scenario, id: NodeId, seen: StateSeen) -> Option<()> {
        let cluster_state = self.seen_by(scenario, id, seen)?;
        let shard = cluster_state.shard(SHARD).filter(|shard| shard.holder(id).is_some())?;
        let node = self.node(id);
        (node.applied >= shard.last_write() || scenario.lacks(Rule::ReplayBeforeServing)).then_some(())?;
        let was_serving = std::mem::replace(&mut node.serves, true);
        node.has_failed = false;
        if scenario.notes && !was_serving && !scenario.lacks(Rule::RejoinNotesQueue) {
            self.note_queue(id, Snapshot(0)..=shard.last_write());
        }
        Some(())
    }

    fn report(&self, scenario: &Scenario, id: NodeId) -> Option<(NodeId, Incarnation, CheckpointProgress)> {
        let is_hasty = id == NEWCOMER && scenario.lacks(Rule::NewcomerCatchesUp);
        let node = Some(&self.nodes[&id]).filter(|node| node.serves || is_hasty)?;
        let durable = match scenario.without {
            Some(Rule::ReportOnlyCheckpoints) => node.applied,
            _ if is_hasty => self.shard().moving?.through,
            _ => node.durable,
        };
        // Reports of an empty checkpoint are left out, to save states. They matter only to a move that began
        // before any write.
        let matters = durable > Snapshot(0)
            || self.shard().moving.is_some_and(|it| it.through == durable && it.from != Some(id));
        let progress =
            CheckpointProgress { shard: SHARD, since: self.shard().holder(id)?.since, durable, size: None };
        matters.then_some((id, node.incarnation?, progress))
    }

    fn deliver(
        &mut self,
        scenario: &Scenario,
        (id, mut incarnation, mut progress): (NodeId, Incarnation, CheckpointProgress),
    ) {
        let writes = if scenario.trims_eagerly { 0 } else { u64::MAX };
        let keep = Backlog { writes, bytes: u64::MAX };
        let current = |node| self.cluster_state.incarnation(node).expect("all have registered");
        let mut reporters = vec![];
        match scenario.without {
            Some(Rule::ReportIsOfCurrentStart) => incarnation = current(id),
            Some(Rule::ReportIsOfCurrentTenure) => {
                progress.since = self.shard().holder(id).map_or(progress.since, |holder| holder.since);
            }
            Some(Rule::TrimNeedsMajority) => reporters.push((NODES[2], current(NODES[2]))),
            _ => {}
        }
        for (node, incarnation) in reporters.into_iter().chain([(id, incarnation)]) {
            self.log(Command::Report { node, incarnation, progress: vec![progress], keep });
        }
    }

    fn crash(&mut self, id: NodeId) {
        self.failures += 1;
        let node = self.node(id);
        node.incarnation = None;
        node.applied = node.durable;
        node.serves = false;
        node.parts.values_mut().for_each(|lease| *lease = Lease::Until(Snapshot(0)));
    }

    fn register(&mut self, node: NodeId) {
        self.log(Command::Register {
            node,
            replaces: self.cluster_state.incarnation(node),
            nonce: 0,
            supports: Default::default(),
        });
        self.node(node).incarnation = self.cluster_state.incarnation(node);
    }

    fn plan_move(&mut self, scenario: &Scenario, starts: bool) -> Option<()> {
        let shard = SHARD;
        let placed_at = self.shard().placed_at;
        (self.moves < scenario.moves && starts == self.shard().moving.is_none()).then_some(())?;
        self.shard().holder(LEAVER)?;
        self.moves += u8::from(starts);
        self.log(match starts {
            true if scenario.adds_replica => Command::AddReplica { shard, placed_at, to: NEWCOMER },
            true => Command::MoveReplica { shard, placed_at, from: LEAVER, to: NEWCOMER },
            false => Command::CancelMove { shard, placed_at },
        });
        Some(())
    }

    fn redirect_move(&mut self) -> Option<()> {
        self.shard().moving.filter(|moving| moving.from != Some(OTHER_LEAVER))?;
        let placed_at = self.shard().placed_at;
        self.log(Command::MoveReplica { shard: SHARD, placed_at, from: OTHER_LEAVER, to: NEWCOMER });
        Some(())
    }

    fn delete(&mut self, scenario: &Scenario, id: NodeId) -> Option<()> {
        let is_leaving = self.shard().moving.is_some_and(|moving| moving.from == Some(id));
        let is_hasty = is_leaving && scenario.lacks(Rule::DeleteOnlyWhenTold);
        (self.shard().holder(id).is_none() || is_hasty).then_some(())?;
        let node = self.node(id);
        node.applied = Snapshot(0);
        node.durable = Snapshot(0);
        node.serves = false;
        Some(())
    }

    /// A node acts only on a cluster state that holds its registration.
    fn seen_by(&self, scenario: &Scenario, id: NodeId, seen: StateSeen) -> Option<Arc<ClusterState>> {
        let cluster_state =
            if seen == StateSeen::Fresh { &self.cluster_state } else { &self.stale_cluster_state };
        let is_new_enough = cluster_state.position() >= self.nodes[&id].incarnation?.0;
        (is_new_enough || scenario.lacks(Rule::StateHoldsRegistration)).then(|| cluster_state.clone())
    }

    /// The incarnation of a node that has registered and holds the shard.
    fn active(&self, id: NodeId) -> Option<Incarnation> {
        self.shard().holder(id).and(self.nodes[&id].incarnation)
    }

    fn log(&mut self, command: Command) {
        let at = Snapshot(self.cluster_state.position().0 + 1);
        let _ = self.keys.apply(Arc::make_mut(&mut self.cluster_state), at, &command);
    }

    fn shard(&self) -> &ShardState {
        self.cluster_state.shard(SHARD).expect("the collection exists")
    }

    fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).expect("a node of the scenario")
    }
}

fn name(write: u8) -> Digest {
    let mut name = Digest([1; 32]);
    name.0[0] = write;
    name
}
