//! Runs real nodes on one thread, over a simulated network and disk, while clients write and search
//! and faults are injected. Then it heals everything, requires progress, and checks every answer.
//!
//! The seed decides everything: the cluster's shape, the requests, the faults and every delay.

mod check;
mod clients;
mod cluster;
mod drains;
mod faults;
mod holds;
mod incidents;
mod late_requests;
mod links;
mod load;
mod lost_disks;
mod machine;
mod matters;
mod network;
mod port;
mod replica_growth;
mod retention;
mod scope_chains;
mod several;
mod shortages;
mod splits;

use std::panic::catch_unwind;

use tideline_corpus::SeededRng;
use tideline_model::Digest;
use tideline_node::Settings;
use tideline_scan::{Engine, Settings as ScanSettings};

use crate::clients::Clients;
use crate::cluster::Cluster;
use crate::faults::Faults;
use crate::holds::RefusedDrops;
use crate::late_requests::LateRequests;
pub use crate::links::run_with_broken_links;
pub use crate::load::{BusyCluster, Outcomes, Pace, Senders};
use crate::lost_disks::LostDisks;
use crate::matters::Matters;
pub use crate::network::NetworkConditions;
use crate::replica_growth::ReplicaGrowth;
use crate::retention::RetentionClient;
use crate::several::SeveralMatters;
use crate::shortages::Shortages;
use crate::splits::Splitter;

/// The share of runs that also restore and purge.
const RETENTION_PERCENT: u64 = 40;
/// The scenarios amid which collections are split, each with its weight.
const BESIDE_SPLITS: [(Scenario, u32); 5] = [
    (Scenario::Ordinary, 5),
    (Scenario::Shortages, 2),
    (Scenario::LostDisks, 2),
    (Scenario::MoreReplicas, 1),
    (Scenario::Passages, 1),
];
const FAULTY_MS: u64 = 25_000;
/// How long a healed cluster may take to finish all writes and serve from every node.
const RECOVERY_MS: u64 = 120_000;

/// What a run that kept every promise got done.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub faults: u64,
    pub writes: u64,
    pub served: u64,
    /// Of the served searches with text: how many shards scanned again after a guess or an early start, and how many
    /// searches were of a kind that never guesses its statistics.
    pub rescans: usize,
    pub unguessed: usize,
    /// How many served hits had an excerpt, and how many served searches were later pages with a `related`.
    pub excerpts: usize,
    pub later_pages: usize,
    pub refused: u64,
    /// How many collections ended with more shards than they began with.
    pub split: u64,
    /// How often a collection was closed.
    pub closings: u64,
    /// How many kinds of race about a matter have come to their end.
    pub races: usize,
    /// How many searches of several collections were served.
    pub served_together: u64,
    /// A digest of every packet's delivery and its time. Two runs of one seed must agree on it.
    pub trace: Digest,
}

/// What happens in a run besides the ordinary faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Nothing else.
    Ordinary,
    /// The nodes also run short of disk, memory, descriptors, maps, threads, and room in queues and messages.
    Shortages,
    /// The collection begins with two replicas, and is given up to five.
    MoreReplicas,
    /// Drops are refused under legal holds, which are then released.
    RefusedDrops,
    /// A collection follows an archive, is promoted, and is then closed and opened again and again.
    Closings,
    /// Scopes are purged, followers promoted, and holds, keys and grants are taken from archives, each beside a rival request.
    Matters,
    /// Requests are held up, with and without a date, while their clients take them back.
    LateRequests,
    /// Machines are replaced or go back whole, disks are mixed up, and two voters lose entries at once.
    LostDisks,
    /// Seeds lose power and folders while they found the cluster, and one later returns from before its first start.
    Founding,
    /// Nodes get the folders of an earlier cluster on the same machines.
    ForeignDisks,
    /// The seeds lose their votes, and after a power cut they start first, on old disks or new machines.
    FormerVoters,
    /// Nodes are removed until three or two are left, which then lose power and disks.
    Shrinking,
    /// Most voters lose their disks, an operator forces a recovery, and then the disks are found.
    FoundDisks,
    /// All nodes but one go back whole while that one is away.
    AbsentWitness,
    /// The same, but an operator forces the voters on before the witness is back.
    LateWitness,
    /// Every machine goes back whole, and only a client has seen the lost writes.
    WitnessingClient,
    /// The logs and all marks go back, and a salvage must return every acknowledged write.
    LostLog,
    /// Documents have passages. Searches collapse, filter by `similar` and `_written`, and come in batches.
    Passages,
    /// Reviewers page through families with excerpts, at times during splits. Nodes take the shortcuts for their own
    /// frames and for few vectors.
    Review,
    /// Some machines stay down after a power cut, and another may have gone back. Later all logs go back.
    PowerCut,
    /// A zone is away and returns, and then another.
    LostZones,
    /// Collections are split again and again, amid one of the other scenarios with random faults.
    Splits,
    /// The same, while the log is lost.
    SplitsAndLostLog,
    /// A split is under way at each power cut, or at each loss of a zone.
    SplitsAndOutages,
    /// Like `splits`, but collections split by themselves as they grow, and their replicas move away from busy nodes.
    Growth,
    /// Several collections are written to and searched as one. In half of the runs they are also split.
    Several,
}

/// Simulates one run. The error says which promise was broken, and how to replay the run.
pub fn run(seed: u64, scenario: Scenario) -> Result<Summary, String> {
    let outcome =
        catch_unwind(|| simulate(seed, scenario)).unwrap_or_else(|_| Err("a node panicked".to_owned()));
    outcome.map_err(|why| {
        let name = clap::ValueEnum::to_possible_value(&scenario).expect("no scenario is hidden");
        let replay = format!("cargo run -p tideline-sim -- {seed} --scenario {} --log info", name.get_name());
        format!("seed {seed}: {why}\n  replay: {replay}")
    })
}

fn simulate(seed: u64, scenario: Scenario) -> Result<Summary, String> {
    let mut rng = SeededRng::new(&[seed, 17]);
    match scenario {
        Scenario::Founding => incidents::founding(seed),
        Scenario::ForeignDisks => incidents::foreign_disks(seed),
        Scenario::FormerVoters => incidents::former_voters(seed),
        Scenario::Shrinking => incidents::shrinking(seed),
        Scenario::FoundDisks => incidents::found_disks(seed),
        Scenario::AbsentWitness => incidents::absent_witness(seed),
        Scenario::LateWitness => incidents::late_witness(seed),
        Scenario::WitnessingClient => incidents::witnessing_client(seed),
        Scenario::LostLog => incidents::lost_log(seed, None),
        Scenario::SplitsAndLostLog => incidents::lost_log(seed, Some(Splitter::new(rng))),
        Scenario::PowerCut => incidents::power_cut(seed, incidents::nothing),
        Scenario::LostZones => incidents::lost_zones(seed, incidents::nothing),
        Scenario::SplitsAndOutages if rng.percent(50) => incidents::power_cut(seed, incidents::begin_split),
        Scenario::SplitsAndOutages => incidents::lost_zones(seed, incidents::begin_split),
        Scenario::Splits => {
            simulate_random_faults(seed, rng.weighted(&BESIDE_SPLITS), Some(Splitter::new(rng)))
        }
        Scenario::Growth => {
            simulate_random_faults(seed, rng.weighted(&BESIDE_SPLITS), Some(Splitter::automatic(rng)))
        }
        Scenario::Review => {
            simulate_random_faults(seed, scenario, rng.percent(40).then(|| Splitter::new(rng)))
        }
        Scenario::Several => {
            simulate_random_faults(seed, scenario, rng.percent(50).then(|| Splitter::new(rng)))
        }
        _ => simulate_random_faults(seed, scenario, None),
    }
}

/// Small limits, and pilots in a third of the scans that ask several nodes.
fn settings_with_pilots() -> Settings {
    let mut settings = Settings::small();
    settings.search.pilots.force(33);
    settings
}

fn cluster_for(scenario: Scenario, rng: SeededRng) -> Cluster {
    match scenario {
        Scenario::Shortages => shortages::limited_cluster(rng),
        Scenario::Review => {
            let mut settings = settings_with_pilots();
            settings.search.hands_over_own_frames = true;
            settings.search.least_dealt_values = 0;
            let engine =
                || Engine::with_settings(ScanSettings { most_unswept_rows: 8, ..ScanSettings::small() });
            Cluster::with_engine(rng, settings, engine)
        }
        _ => Cluster::new(rng, settings_with_pilots()),
    }
}

fn retention_for(scenario: Scenario, mut rng: SeededRng, cluster: &Cluster) -> Option<RetentionClient> {
    match scenario {
        Scenario::Closings => Some(RetentionClient::new(rng, cluster).with_closings()),
        _ => rng.percent(RETENTION_PERCENT).then(|| RetentionClient::new(rng, cluster)),
    }
}

/// What a scenario adds to the ordinary faults and clients.
struct Extras {
    shortages: Option<Shortages>,
    lost_disks: Option<LostDisks>,
    growth: Option<ReplicaGrowth>,
    drops: Option<RefusedDrops>,
    late: Option<LateRequests>,
    matters: Option<Matters>,
    several: Option<SeveralMatters>,
    splitter: Option<Splitter>,
}

impl Extras {
    fn new(seed: u64, scenario: Scenario, splitter: Option<Splitter>) -> Self {
        let rng = |stream| SeededRng::new(&[seed, stream]);
        Self {
            shortages: (scenario == Scenario::Shortages).then(|| Shortages::new(rng(4))),
            lost_disks: (scenario == Scenario::LostDisks).then(|| LostDisks::new(rng(6))),
            growth: (scenario == Scenario::MoreReplicas).then(|| ReplicaGrowth::new(rng(5))),
            drops: (scenario == Scenario::RefusedDrops).then(|| RefusedDrops::new(rng(16))),
            late: (scenario == Scenario::LateRequests).then(|| LateRequests::new(seed)),
            matters: (scenario == Scenario::Matters).then(|| Matters::new(seed)),
            several: (scenario == Scenario::Several).then(|| SeveralMatters::new(seed)),
            splitter,
        }
    }

    fn step(&mut self, cluster: &mut Cluster) {
        self.shortages.iter_mut().for_each(|shortages| shortages.step(cluster));
        self.lost_disks.iter_mut().for_each(|lost_disks| lost_disks.step(cluster));
        self.growth.iter_mut().for_each(|growth| growth.step(cluster));
        self.drops.iter_mut().for_each(|drops| drops.step(cluster));
        self.late.iter_mut().for_each(|late| late.step(cluster));
        self.matters.iter_mut().for_each(|matters| matters.step(cluster));
        self.several.iter_mut().for_each(|several| several.step(cluster));
        self.splitter.iter_mut().for_each(|splitter| splitter.step(cluster));
    }

    fn unsettled(&self, cluster: &Cluster) -> Option<String> {
        let unsettled = self.shortages.as_ref().and_then(|_| Shortages::unsettled(cluster));
        unsettled
            .or_else(|| self.growth.as_ref().and_then(|_| ReplicaGrowth::unsettled(cluster)))
            .or_else(|| self.splitter.as_ref().and_then(|_| Splitter::unsettled(cluster)))
            .or_else(|| self.matters.as_ref()?.unsettled(cluster))
            .or_else(|| self.several.as_ref()?.unsettled())
    }
}

fn simulate_random_faults(
    seed: u64,
    scenario: Scenario,
    splitter: Option<Splitter>,
) -> Result<Summary, String> {
    let mut cluster = cluster_for(scenario, SeededRng::new(&[seed, 0]));
    let mut extras = Extras::new(seed, scenario, splitter);
    let mut faults = Faults::new(SeededRng::new(&[seed, 1]));
    if extras.lost_disks.is_some() {
        faults.spare_the_disks();
    }
    let most_replicas = if extras.growth.is_some() { ReplicaGrowth::FIRST_REPLICAS } else { u32::MAX };
    let mut clients = Clients::new(seed, cluster.usual_replicas().min(most_replicas));
    if scenario == Scenario::Passages {
        clients = clients.with_passages_and_batches();
    }
    clients.reviews = scenario == Scenario::Review;
    let mut retention = retention_for(scenario, SeededRng::new(&[seed, 3]), &cluster);
    while cluster.now_ms < FAULTY_MS {
        faults.step(&mut cluster);
        extras.step(&mut cluster);
        clients.step(&cluster)?;
        retention
            .iter_mut()
            .filter(|_| clients.created)
            .try_for_each(|retention| retention.step(&cluster))?;
        cluster.step();
    }
    faults.heal(&mut cluster);
    if extras.shortages.is_some() {
        Shortages::heal(&mut cluster);
    }
    clients.wind_down();
    extras.several.iter_mut().for_each(SeveralMatters::wind_down);
    retention.iter_mut().for_each(RetentionClient::wind_down);
    loop {
        extras.lost_disks.iter_mut().for_each(|lost_disks| lost_disks.operate(&mut cluster));
        // A drain may have begun on the word of another collection, and would keep the clients from making theirs.
        if !clients.created {
            faults.drains.end_again(&cluster);
        }
        clients.step(&cluster)?;
        retention.iter_mut().try_for_each(|retention| retention.step(&cluster))?;
        extras.several.iter_mut().for_each(|several| several.step(&cluster));
        cluster.step();
        let unsettled = cluster.unsettled().or_else(|| clients.unsettled());
        let unsettled = unsettled.or_else(|| extras.unsettled(&cluster));
        match unsettled.or_else(|| retention.as_ref()?.unsettled(&cluster)) {
            None => break,
            Some(why) if cluster.now_ms > FAULTY_MS + RECOVERY_MS => {
                return Err(format!("after healing, {why}"));
            }
            Some(_) => {}
        }
    }
    extras.drops.iter().try_for_each(|drops| drops.check(&cluster))?;
    extras.late.iter().try_for_each(LateRequests::check)?;
    let races = extras.matters.as_ref().map_or(Ok(0), Matters::check)?;
    let served_together = extras.several.map_or(Ok(0), |it| it.check())?;
    let record = clients.into_record();
    record.check()?;
    scope_chains::check(&record, &cluster)?;
    let (split, closings) = (Splitter::count_split(&cluster), retention.map_or(0, |it| it.closings));
    Ok(Summary {
        faults: faults.injected,
        trace: cluster.network.trace,
        split,
        closings,
        races,
        served_together,
        ..record.summary()
    })
}
