//! Runs in which the nodes' cores are the limit. Each turn of their schedulers takes simulated time,
//! and many users send more than the cluster can do. Every answer is held against the reference.

use std::sync::Arc;
use std::time::Duration;

use tideline_corpus::{Corpus, Kind, Mix, SeededRng, Shape};
use tideline_model::{
    AccessFilter, Answer, Change, ErrorCode, Filter, NodeId, RankKey, Result, Search, Snapshot, Write,
};
use tideline_node::{Node, Settings, WriteTarget};
use tideline_reference::History;
use tideline_runtime::SimulatedCache;
use tideline_scan::Engine;
use tideline_scheduler::{Account, Demand, RequestContext, Scheduler};
use tideline_search::{BatchedSearch, Options};
use tideline_state::CollectionSpec;
use tokio::sync::oneshot;

use crate::cluster::{Cluster, STEP_MS};
use crate::network::{NetworkConditions, SimulatedNetwork};

const COLLECTION: &str = "cases";
const CORES: usize = 2;
const TURN: Duration = Duration::from_millis(1);
const DOCUMENTS: u64 = 1200;
/// How many light searches there are, and how many heavy ones. They are sent over and over, so that the
/// reference has to answer only these.
const DISTINCT_SEARCHES: u64 = 50;
/// They are enough to meet most shards.
const DELETES_IN_A_WRITE: u32 = 8;
const GOAL_MS: u64 = 1000;
const BATCH_TIMEOUT: Duration = Duration::from_secs(600);

/// Some clients of one key.
#[derive(Clone, Copy)]
pub struct Senders {
    pub key: &'static str,
    pub weight: u32,
    /// Each search is from one of the users with these numbers.
    pub users: (u64, u64),
    /// Whether they ask for every document, where others ask for ten.
    pub are_heavy: bool,
    pub pace: Pace,
}

#[derive(Clone, Copy)]
pub enum Pace {
    PerSecond(f64),
    /// So many on average, with half as many again in every fifth second.
    InBursts(f64),
    InFlight(usize),
    /// So many batches are in flight, each of so many searches. A batch counts as one request in the [`Outcomes`].
    Batches(usize, usize),
    /// So many small writes a second, in the place of searches. Shards check each against an access filter.
    Writes(f64),
}

/// What became of the searches of one group of senders.
#[derive(Debug, Default)]
pub struct Outcomes {
    /// The latencies of the searches that were served, in ascending order.
    pub served_after_ms: Vec<u64>,
    pub refused_after_ms: Vec<u64>,
    /// How many were served before the senders stopped.
    pub served_meanwhile: usize,
}

impl Outcomes {
    pub fn in_time(&self) -> usize {
        self.served_after_ms.partition_point(|&ms| ms < GOAL_MS)
    }

    pub fn missed(&self) -> usize {
        self.served_after_ms.len() - self.in_time() + self.refused_after_ms.len()
    }
}

/// Nodes that hold a small corpus.
pub struct BusyCluster {
    cluster: Cluster,
    rng: SeededRng,
    stalled_until_ms: u64,
    slowdowns: Vec<(u64, NodeId, u32)>,
    /// The light searches and the heavy ones, each with its right answer.
    searches: [Vec<(Search, Arc<Vec<RankKey>>)>; 2],
}

struct Pending {
    group: usize,
    sent_ms: u64,
    expected: Arc<Vec<RankKey>>,
    answer: oneshot::Receiver<Result<Vec<Vec<RankKey>>>>,
}

fn engine() -> Engine {
    let scan = tideline_scan::Settings { threads: CORES, ..tideline_scan::Settings::small() };
    Engine::on(Scheduler::simulated(CORES, TURN), scan)
}

impl BusyCluster {
    /// Three nodes with three shards.
    pub fn start(seed: u64) -> Self {
        Self::of(3, 3, Settings::default(), seed)
    }

    pub fn of(nodes: u32, shards: u32, settings: Settings, seed: u64) -> Self {
        let network = SimulatedNetwork::new(SeededRng::new(&[seed, 2]));
        Self::on(Cluster::of(nodes, 3, network, settings, engine, SeededRng::new(&[seed, 0])), shards, seed)
    }

    /// The first `without_replicas` of the nodes hold no shards, and the first three vote. All keep to the
    /// `direct_nodes` of the settings.
    pub fn in_tiers(without_replicas: u32, nodes: u32, shards: u32, settings: Settings, seed: u64) -> Self {
        let network = SimulatedNetwork::new(SeededRng::new(&[seed, 2]));
        let mut cluster = Cluster::of(0, 3, network, settings, engine, SeededRng::new(&[seed, 0]));
        for number in 0..nodes {
            cluster.add_machine_with(|machine| {
                machine.draws_its_size = false;
                if number < without_replicas {
                    machine.spec.zone = "no-replicas".into();
                }
            });
        }
        Self::on(cluster, shards, seed)
    }

    fn on(cluster: Cluster, shards: u32, seed: u64) -> Self {
        // All files are cached. Otherwise the capacity that a test has measured would halve at the first checkpoint.
        let cache = SimulatedCache { hit_rate: 1.0, longest_read: Duration::ZERO };
        cluster.machines.values().for_each(|machine| machine.disk.set_cache(cache));
        let mut busy = Self {
            cluster,
            rng: SeededRng::new(&[seed, 1]),
            stalled_until_ms: 0,
            slowdowns: Vec::new(),
            searches: Default::default(),
        };
        let settings = tideline_corpus::Settings {
            seed,
            documents: DOCUMENTS,
            dimensions: 8,
            words: 8,
            shape: Shape::Plain,
        };
        let corpus = Corpus::new(settings);
        let snapshot = busy.load(&corpus, shards);
        let mut history = History::default();
        history.apply(
            snapshot,
            &corpus.schema().validate_write(corpus.write(0..DOCUMENTS)).expect("it is valid"),
        );
        let light = Mix { depths: vec![(10, 1)], ..Mix::default() };
        let heavy = Mix { kinds: vec![(Kind::Sum, 1)], depths: vec![(10_000, 1)], in_one_matter_percent: 0 };
        busy.searches = [light, heavy].map(|mix| {
            let with_answer = |number| {
                let search = corpus.search(&mix, number).1;
                let admitted = corpus.schema().validate_search(search.clone()).expect("it is valid");
                (search, Arc::new(history.search(&admitted, snapshot).hits))
            };
            (0..DISTINCT_SEARCHES).map(with_answer).collect()
        });
        busy
    }

    /// Cuts every link until `ms` have passed.
    pub fn stall_for(&mut self, ms: u64) {
        let ids = self.cluster.ids();
        self.cluster.network.cut.extend(ids.iter().flat_map(|&from| ids.iter().map(move |&to| (from, to))));
        self.stalled_until_ms = self.cluster.now_ms + ms;
    }

    /// After `ms`, the node's turns last so many `times` their cost, or it is paused if that is 0. Clients avoid a paused one.
    pub fn slow_down(&mut self, ms: u64, node: u32, times: u32) {
        self.slowdowns.push((self.cluster.now_ms + ms, NodeId(node), times));
    }

    /// See [`SimulatedNetwork::intake_bytes_a_ms`].
    pub fn limit_intake(&mut self, bytes_a_ms: u64) {
        self.cluster.network.intake_bytes_a_ms = Some(bytes_a_ms);
    }

    pub fn set_conditions(&mut self, conditions: NetworkConditions) {
        self.cluster.network.conditions = conditions;
    }

    /// Lets the groups send for `seconds`, and then waits for all their searches to end.
    pub fn run(&mut self, seconds: u64, groups: &[Senders]) -> Vec<Outcomes> {
        let mut outcomes = Vec::from_iter(groups.iter().map(|_| Outcomes::default()));
        let mut pending = Vec::<Pending>::new();
        let (began_ms, end_ms) = (self.cluster.now_ms, self.cluster.now_ms + seconds * 1000);
        while self.cluster.now_ms < end_ms || !pending.is_empty() {
            let is_sending = self.cluster.now_ms < end_ms;
            for (group, senders) in groups.iter().enumerate().filter(|_| is_sending) {
                let is_burst = (self.cluster.now_ms - began_ms) / 1000 % 5 == 2;
                let count = match senders.pace {
                    Pace::PerSecond(rate) | Pace::Writes(rate) => self.arrivals(rate),
                    Pace::InBursts(rate) => self.arrivals(rate * if is_burst { 1.5 } else { 0.875 }),
                    Pace::InFlight(count) | Pace::Batches(count, _) => {
                        count - pending.iter().filter(|it| it.group == group).count()
                    }
                };
                pending.extend((0..count).map(|_| self.send(group, senders)));
            }
            if self.cluster.now_ms >= self.stalled_until_ms {
                self.cluster.network.cut.clear();
            }
            let now_ms = self.cluster.now_ms;
            for (_, node, times) in self.slowdowns.extract_if(.., |it| it.0 <= now_ms) {
                self.cluster.machine(node).paused = times == 0;
                self.cluster.machines[&node].inspect(|node| node.engine.scheduler().slow_down(times.max(1)));
            }
            // Batches would take minutes to end.
            pending.retain(|it| is_sending || !matches!(groups[it.group].pace, Pace::Batches(..)));
            self.cluster.step();
            pending.retain_mut(|search| !search.settle(self.cluster.now_ms, is_sending, &mut outcomes));
        }
        for group in &mut outcomes {
            group.served_after_ms.sort_unstable();
            group.refused_after_ms.sort_unstable();
        }
        outcomes
    }

    fn load(&mut self, corpus: &Corpus, shards: u32) -> Snapshot {
        self.settle();
        let spec = CollectionSpec {
            name: COLLECTION.into(),
            schema: corpus.schema(),
            shards: Some(shards),
            replicas: None,
        };
        let write = corpus.write(0..DOCUMENTS);
        let mut written = self.spawn(NodeId(1), async |node| {
            node.create_collection(spec).await?;
            node.replication.writer.write(COLLECTION, write, None).await
        });
        loop {
            self.settle();
            if let Ok(snapshot) = written.try_recv() {
                return snapshot.expect("nothing has failed");
            }
        }
    }

    fn settle(&mut self) {
        let least_ms = self.cluster.now_ms + 1000;
        while self.cluster.now_ms < least_ms || self.cluster.unsettled().is_some() {
            self.cluster.step();
        }
    }

    /// Draws how many arrivals of a Poisson process fall in one step.
    fn arrivals(&mut self, per_second: f64) -> usize {
        let mut left = per_second * STEP_MS as f64 / 1000.0;
        let next = || {
            left -= self.rng.exponential();
            (left > 0.0).then_some(())
        };
        std::iter::from_fn(next).count()
    }

    fn send(&mut self, group: usize, senders: &Senders) -> Pending {
        let (search, expected) = self.rng.pick(&self.searches[usize::from(senders.are_heavy)]).clone();
        let (first, last) = senders.users;
        let user = first + self.rng.below(last + 1 - first);
        let account = Account::new(senders.key, &user.to_string(), senders.weight);
        let mut nodes = self.cluster.ids();
        nodes.retain(|id| {
            !self.cluster.machines[id].paused && self.slowdowns.iter().all(|it| (it.1, it.2) != (*id, 0))
        });
        let (node, pace) = (*self.rng.pick(&nodes), senders.pace);
        let absent = matches!(pace, Pace::Writes(_)).then(|| self.rng.below(1 << 60));
        let answer = self.spawn(node, async move |node| {
            let context = RequestContext::new(account);
            match absent {
                Some(number) => context.scope(delete_absent(&node, number)).await.map(|_| Vec::new()),
                None => context.scope(ask(&node, search, pace)).await,
            }
        });
        Pending { group, sent_ms: self.cluster.now_ms, expected, answer }
    }

    fn spawn<F>(&self, id: NodeId, work: impl FnOnce(Arc<Node>) -> F) -> oneshot::Receiver<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let process = self.cluster.machines[&id].process.as_ref().expect("no node stops");
        let (mut sender, output) = oneshot::channel();
        let work = work(process.node.clone());
        process.runtime.spawn(async move {
            tokio::select! {
                biased;
                done = work => drop(sender.send(done)),
                () = sender.closed() => {}
            }
        });
        output
    }
}

/// The hits of the search, or of each copy of it in a batch.
async fn ask(node: &Node, search: Search, pace: Pace) -> Result<Vec<Vec<RankKey>>> {
    let keys = |answer: Answer| Vec::from_iter(answer.hits.into_iter().map(|hit| hit.key));
    let Pace::Batches(_, size) = pace else {
        return Ok(vec![keys(node.searcher.search(COLLECTION, search, Options::default()).await?)]);
    };
    let options = Options { timeout: BATCH_TIMEOUT, ..Options::default() };
    let copy = |_| BatchedSearch { search: search.clone(), options: options.clone() };
    let (copies, mut answers) = ((0..size).map(copy).collect(), Vec::new());
    let take = |_, answer, _: &RequestContext| {
        answers.push(keys(answer));
        Ok(())
    };
    node.searcher.search_all(COLLECTION, None, copies, options, take).await?;
    Ok(answers)
}

/// A small write that changes no answer, admitted as the server would.
async fn delete_absent(node: &Node, number: u64) -> Result<Snapshot> {
    let _permit = node.searcher.admission.admit(Demand::Write { bytes: 100 }).await?;
    let delete = |part| Change::Delete(format!("absent-{number}-{part}").as_str().into());
    let write = Write::new((0..DELETES_IN_A_WRITE).map(delete).collect());
    let everything = AccessFilter::new(Filter::And(Vec::new()))?;
    let target = WriteTarget { access_filter: Some(&everything), ..WriteTarget::new(COLLECTION) };
    Box::pin(node.write(target, write)).await
}

impl Pending {
    /// Returns whether the search has ended. Panics if its answer is wrong, or if it failed with another error than `overloaded`.
    fn settle(&mut self, now_ms: u64, is_sending: bool, outcomes: &mut [Outcomes]) -> bool {
        let Ok(answer) = self.answer.try_recv() else { return false };
        let outcomes = &mut outcomes[self.group];
        match answer {
            Ok(answers) => {
                answers.iter().for_each(|hits| assert_eq!(*hits, *self.expected));
                outcomes.served_after_ms.push(now_ms - self.sent_ms);
                outcomes.served_meanwhile += usize::from(is_sending);
            }
            Err(error) => {
                assert_eq!(error.code, ErrorCode::Overloaded, "{error}");
                outcomes.refused_after_ms.push(now_ms - self.sent_ms);
            }
        }
        true
    }
}
