//! A coordinator and some nodes, made of the production state machines, with a list for each shard
//! in place of an index. The test decides what becomes of each frame in flight.

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::{
    CollectionId, NodeId, Profile, RankKey, RankingKind, Result, Score, ShardHits, ShardId, Snapshot,
    Statistics,
};
use tideline_protocol::{
    AttemptId, Frame, GroupedShard, NodeRequest, NodeScan, Order, Pruning, Ranked, Ranker, RankingGoal,
    Reply, Round, RoundId, RoundPlan, RunningTask, ScoringBasis, ShardGroup, ShardRequest, ShardTarget,
    TaskTable,
};

pub const COORDINATOR: NodeId = NodeId(100);
pub const ROUND: RoundId = RoundId { boot_id: 7, number: 3 };
pub const SNAPSHOT: Snapshot = Snapshot(5);
pub const MOST_PILOT_TICKS: u32 = 12;

/// A request for one shard.
pub fn one_shard_request(pruning: Pruning) -> NodeRequest {
    NodeRequest {
        lineage: Default::default(),
        collection: Default::default(),
        snapshot: SNAPSHOT,
        scope: None,
        task: Default::default(),
        pruning,
        is_watched: false,
        shard_requests: vec![ShardRequest::default()],
        client: Default::default(),
        scoring: None,
        is_early: false,
    }
}

pub fn plan(round: RoundId, snapshot: Snapshot, targets: Vec<ShardTarget>) -> RoundPlan {
    let (lineage, task) = Default::default();
    RoundPlan {
        scope: None,
        round,
        lineage,
        is_watched: false,
        collection: CollectionId(1),
        snapshot,
        task,
        targets,
    }
}

pub fn with_pilots(ranker: Ranker, first: Option<u64>) -> Ranker {
    first.into_iter().fold(ranker, |ranker, first| ranker.with_pilots(2, first, MOST_PILOT_TICKS))
}

/// The cutoff of a request that follows pilots.
pub fn handed_cutoff(frame: &mut Frame) -> Option<&mut RankKey> {
    let Frame::Order(_, Order::Ask(ask)) = frame else { return None };
    let Pruning::Advised { cutoff, is_streamed: false, .. } = &mut ask.pruning else { return None };
    cutoff.as_mut()
}

pub fn key(score: f32, id: &str) -> RankKey {
    RankKey { score: Score::new(score), id: id.into() }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Corpus {
    /// Each shard's candidates, in the order of its scan.
    pub shards: Vec<Vec<RankKey>>,
    pub nodes: u32,
    pub replicas: u32,
    pub k: u32,
    /// The most hits in a frame.
    pub page: usize,
    /// Whether every shard's first replica is on one node.
    pub is_gathered: bool,
    /// If there is one, scans act like those of vectors. They report estimates that are this much too high, and
    /// wait for the last cutoff before they end.
    pub overestimate: Option<i8>,
}

impl Corpus {
    /// What one machine would answer.
    pub fn truth(&self) -> Ranked {
        let mut hits = self.shards.concat();
        let count = Some(hits.len() as u64);
        hits.sort();
        hits.truncate(self.k as usize);
        Ranked::Proven { hits, count, sums: self.sums() }
    }

    pub fn sums(&self) -> Statistics {
        Statistics { documents: self.shards.concat().len() as u64, ..Statistics::default() }
    }
}

/// A node's scan of the shards of one attempt. Like the real one, it may withhold whatever ranks after the cutoff.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Scan {
    pub attempt: AttemptId,
    pub end: NodeScan,
    pub basis: ScoringBasis,
    shards: Vec<ShardId>,
    pub candidates: Vec<(RankKey, ShardId)>,
    pub position: usize,
    found: Vec<(RankKey, ShardId)>,
    floor: Option<RankKey>,
    /// It has made its last report. If it is stepped before the last cutoff has come, its wait has run out.
    has_waited: bool,
}

impl RunningTask for Scan {
    fn advise(&mut self, cutoff: &RankKey) {
        self.end.advise(cutoff);
    }

    fn end_advice(&mut self) {
        self.end.end_advice();
    }
}

impl Scan {
    pub fn is_waiting(&self) -> bool {
        self.has_waited && self.end.reports()
    }

    fn step(&mut self, documents: usize, corpus: &Corpus) -> Vec<Reply> {
        let all = self.candidates.len();
        let from = self.position;
        self.position = all.min(from + documents);
        let cutoff = self.end.cutoff().cloned();
        let mut found = self.candidates[from..self.position].to_vec();
        found.retain(|(key, _)| cutoff.as_ref().is_none_or(|cutoff| key <= cutoff));
        if found.len() < self.position - from {
            self.floor = self.floor.take().into_iter().chain(cutoff).min();
        }
        let done = self.position as f32 / all as f32;
        let error = f32::from(corpus.overestimate.unwrap_or(0));
        let estimate = |(key, _): &(RankKey, ShardId)| Score::new(key.score.value() + error);
        let report = self.end.report(found.iter().map(estimate), done);
        self.found.extend(found);
        if self.position < all {
            return Vec::from_iter(report);
        }
        if corpus.overestimate.is_some()
            && !self.has_waited
            && let Some(report) = self.end.last_report(self.found.iter().map(estimate))
        {
            self.has_waited = true;
            return vec![report];
        }
        self.finish(corpus.page)
    }

    fn finish(&mut self, page: usize) -> Vec<Reply> {
        self.found.sort();
        if self.found.len() > self.end.limit() as usize {
            self.found.truncate(self.end.limit() as usize);
            self.floor = self.floor.take().into_iter().chain(self.found.last().map(|it| it.0.clone())).min();
        }
        let end = |&shard: &ShardId| {
            let hits = self.found.iter().filter(|it| it.1 == shard).map(|it| it.0.clone()).collect();
            let documents = self.candidates.iter().filter(|it| it.1 == shard).count() as u64;
            let result = ShardHits { hits, floor: self.floor.clone(), count: Some(documents) };
            self.end.end(shard, result, self.basis, Statistics { documents, ..Statistics::default() }, page)
        };
        self.shards.iter().flat_map(end).collect()
    }
}

/// A frame, and the node that it is for or from.
pub type Packet = (NodeId, Frame);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub corpus: Arc<Corpus>,
    /// What the statistics round came to. Without one, each node sums the shares that it was asked for.
    pub sums: Option<Statistics>,
    pub ranker: Ranker,
    pub task_tables: BTreeMap<NodeId, TaskTable<Scan>>,
    pub in_flight: Vec<Packet>,
    pub outcome: Option<Result<Ranked>>,
}

impl World {
    pub fn new(corpus: Arc<Corpus>, round: RoundId, sums: Option<Statistics>) -> Self {
        Self::of_collections(corpus, round, sums, None)
    }

    /// With `shards_each`, the shards are those of several collections, which have so many each.
    pub fn of_collections(
        corpus: Arc<Corpus>,
        round: RoundId,
        sums: Option<Statistics>,
        shards_each: Option<u16>,
    ) -> Self {
        Self::begin(corpus, round, sums, shards_each, None)
    }

    /// With `first_pilot`, that node and some others are asked before the rest.
    pub fn begin(
        corpus: Arc<Corpus>,
        round: RoundId,
        sums: Option<Statistics>,
        shards_each: Option<u16>,
        first_pilot: Option<u64>,
    ) -> Self {
        let grouped =
            |shard: u32, of| GroupedShard { index: shard as u16 / of, of, ..GroupedShard::default() };
        let group = |shard| ShardGroup::new(shards_each.map(|of| grouped(shard, of)).as_slice());
        let target = |shard| ShardTarget {
            request: ShardRequest { shard: ShardId(shard), group: group(shard), ..ShardRequest::default() },
            replicas: (0..corpus.replicas)
                .map(|replica| {
                    NodeId((if corpus.is_gathered { replica } else { shard + replica }) % corpus.nodes)
                })
                .collect(),
        };
        let targets = (0..corpus.shards.len() as u32).map(target).collect();
        let plan = plan(round, SNAPSHOT, targets);
        let ranker =
            Ranker::new(plan, RankingGoal { k: corpus.k, sums: sums.clone(), side: RankingKind::Text })
                .streaming_cutoffs();
        let ranker = with_pilots(ranker, first_pilot);
        let task_tables = (0..corpus.nodes).map(|node| (NodeId(node), TaskTable::new(64))).collect();
        let mut world = Self { corpus, sums, ranker, task_tables, in_flight: Vec::new(), outcome: None };
        world.advance();
        world
    }

    pub fn deliver(&mut self, (node, frame): Packet) {
        match frame {
            Frame::Order(attempt, order) => self.handle_order(node, attempt, order),
            Frame::Reply(attempt, reply) if self.outcome.is_none() => {
                self.ranker.receive(node, attempt, reply);
                self.advance();
            }
            _ => {}
        }
    }

    pub fn scans(&mut self, node: NodeId) -> Vec<&mut Scan> {
        self.task_tables.get_mut(&node).unwrap().jobs().collect()
    }

    /// Lets the node's `nth` scan go through some more documents.
    pub fn scan(&mut self, node: NodeId, nth: usize, documents: usize) {
        let corpus = self.corpus.clone();
        let Some(scan) = self.scans(node).into_iter().nth(nth) else { return };
        let replies = scan.step(documents, &corpus);
        let attempt = scan.attempt;
        if matches!(replies.last(), Some(Reply::Ended(..))) {
            self.task_tables.get_mut(&node).unwrap().finish(COORDINATOR, attempt);
        }
        self.reply(node, attempt, replies);
    }

    pub fn tick(&mut self) {
        self.task_tables.values_mut().for_each(TaskTable::tick);
        if self.outcome.is_none() {
            self.ranker.tick();
            self.advance();
        }
    }

    pub fn send_backups(&mut self) {
        if self.outcome.is_none() {
            self.ranker.dispatch().send_backups();
            self.advance();
        }
    }

    /// The node restarts, and forgets what it was doing.
    pub fn restart(&mut self, node: NodeId, is_noticed: bool) {
        self.task_tables.insert(node, TaskTable::new(64));
        if is_noticed && self.outcome.is_none() {
            self.ranker.dispatch().link_lost(node);
            self.advance();
        }
    }

    pub fn profile(&self) -> Profile {
        let mut profile = Profile::default();
        self.ranker.add_costs_to(&mut profile);
        profile
    }

    fn advance(&mut self) {
        self.outcome = self.ranker.advance();
        let dispatch = self.ranker.dispatch();
        if self.outcome.is_some() {
            dispatch.cancel();
        }
        dispatch.take_faults();
        let orders = dispatch.take_orders().into_iter();
        self.in_flight.extend(orders.map(|(node, attempt, order)| (node, Frame::Order(attempt, order))));
    }

    fn handle_order(&mut self, node: NodeId, attempt: AttemptId, order: Order) {
        let Self { corpus, sums, task_tables, .. } = self;
        let replies = task_tables.get_mut(&node).unwrap().handle_order(COORDINATOR, attempt, order, |ask| {
            let shards: Vec<ShardId> = ask.shard_requests.iter().map(|request| request.shard).collect();
            let of_shard =
                |&shard: &ShardId| corpus.shards[shard.0 as usize].iter().map(move |it| (it, shard));
            let documents = shards.iter().flat_map(of_shard).count() as u64;
            let sums = sums.clone().unwrap_or(Statistics { documents, ..Statistics::default() });
            // As with BM25, other statistics make other scores.
            let skew = sums.documents as f32 - corpus.sums().documents as f32;
            let scored = |(it, shard): (&RankKey, _)| (key(it.score.value() + skew, it.id.as_str()), shard);
            Some(Scan {
                attempt,
                end: NodeScan::new(attempt, &ask, corpus.k),
                basis: ScoringBasis::new(ask.snapshot, &sums),
                candidates: shards.iter().flat_map(of_shard).map(scored).collect(),
                shards,
                position: 0,
                found: Vec::new(),
                floor: None,
                has_waited: false,
            })
        });
        self.reply(node, attempt, replies);
    }

    fn reply(&mut self, node: NodeId, attempt: AttemptId, replies: Vec<Reply>) {
        self.in_flight.extend(replies.into_iter().map(|reply| (node, Frame::Reply(attempt, reply))));
    }
}
