//! What a coordinator has measured of each node: how fast it scans, and how long work waits there. No IO.

use std::collections::BTreeMap;
use std::time::Duration;

use tideline_model::NodeId;
use tideline_protocol::Spent;
use tideline_scheduler::FadingMean;
use tokio::time::Instant;

use super::Work;
use super::deal::Terms;

/// Each mean includes an imagined round of this weight that showed nothing, so a node that isn't asked is tried again.
const PRIOR_ROUNDS: f64 = 0.2;
/// For each kind of [`Work`]: how long waits are remembered, and a wait below which they hardly matter.
const WAITS: [(Duration, f64); 3] =
    [(Duration::from_millis(300), 0.005), (Duration::from_millis(600), 0.05), (Duration::from_secs(5), 0.04)];
/// One search that was stuck for a minute must not outweigh hundreds that were prompt.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// Work that can go anywhere begins to avoid a node whose wait is this many times the median.
const TOLERATED_WAIT: f32 = 1.5;
/// A node's speed is divided by this power of its wait for scans, relative to the median. That corrects whatever the
/// speed misses. Near the highest rate a wait grows four times as fast as the load, so much more would swing.
const WAIT_EXPONENT: f32 = 0.2;
const MOST_PROMPTNESS: f32 = 1.3;
/// How long a node's cores and its cost of a scan are remembered.
const SPEED_MEMORY: Duration = Duration::from_secs(3);
/// How long the times of rounds are remembered, and how many imagined rounds that took no time are among them. So
/// they count only while searches overlap.
const ROUND_MEMORY: Duration = Duration::from_secs(1);
const QUICK_ROUNDS: f64 = 2.0;
/// How long a node's strain is remembered, and the share of its work that the greatest takes from it.
const STRAIN_MEMORY: Duration = Duration::from_millis(1500);
const MOST_RELIEF: f32 = 0.9;
/// Speeds count in full from this time of a scan. For a shorter one, no move would be worth a cold cache.
const LONG_SCAN_SECONDS: f64 = 0.05;
/// Short work counts as at most this share of the long. Where it is more, it avoids slow nodes by their waits.
const MOST_SHORT_WORK: f32 = 0.5;
/// Shards may be divided for so long after scans have queued for so long.
const CROWDED_FOR: Duration = Duration::from_secs(10);
const CROWDED_QUEUE_US: u64 = 20_000;
/// What a move must gain if scans wait for no disk, and if they do so for this share of their time. A replica's rows
/// are then unlikely to be in memory before it is given the shard, and would displace others.
const LEAST_GAINS: [f32; 2] = [0.04, 0.3];
const MUCH_DISK: f64 = 0.2;
const DISK_MEMORY: Duration = Duration::from_secs(30);

/// One node's part in a round.
pub(crate) struct Timing {
    pub node: NodeId,
    pub shards: u32,
    /// Until its last answer, or until the round gave it up or ended.
    pub took: Duration,
    pub spent: Option<Spent>,
}

struct Pace {
    /// What it last reported, and when.
    cores: Option<(f32, Instant)>,
    /// The logarithm of its CPU time for a shard, relative to the median node of each round.
    cost: FadingMean,
    /// For each kind of work, the seconds of an attempt that were neither its own work nor a wait for others.
    waits: [FadingMean; 3],
    /// See [`Paces::note_strain`], and when that was called.
    strain: (f32, Instant),
}

impl Pace {
    fn strain(&self, now: Instant) -> f32 {
        self.strain.0 * (-(now - self.strain.1).div_duration_f32(STRAIN_MEMORY)).exp()
    }
}

pub(crate) struct Paces {
    nodes: BTreeMap<NodeId, Pace>,
    /// For each kind of work, how long the median node of a round has taken.
    round_seconds: [FadingMean; 3],
    /// The mean CPU time of a round that was short work, and that was long, where one of the other kind counts as none.
    cpu_seconds: [FadingMean; 2],
    scan_seconds: FadingMean,
    disk_share: FadingMean,
    crowded_until: Instant,
    /// Like `crowded_until`, for short work too.
    busy_until: Instant,
}

fn median(numbers: impl Iterator<Item = f32>) -> Option<f32> {
    let mut numbers = Vec::from_iter(numbers);
    let middle = numbers.len().checked_sub(1)? / 2;
    Some(*numbers.select_nth_unstable_by(middle, f32::total_cmp).1)
}

impl Paces {
    pub fn new(now: Instant) -> Self {
        let [scan_seconds, disk_share] = [SPEED_MEMORY, DISK_MEMORY].map(|it| FadingMean::new(it, now));
        let round_seconds = [FadingMean::new(ROUND_MEMORY, now); 3];
        Self {
            nodes: BTreeMap::default(),
            round_seconds,
            cpu_seconds: [scan_seconds; 2],
            scan_seconds,
            disk_share,
            crowded_until: now,
            busy_until: now,
        }
    }

    fn of(&mut self, node: NodeId, now: Instant) -> &mut Pace {
        self.nodes.entry(node).or_insert_with(|| Pace {
            cores: None,
            cost: FadingMean::new(SPEED_MEMORY, now),
            waits: WAITS.map(|(memory, _)| FadingMean::new(memory, now)),
            strain: (0.0, now),
        })
    }

    pub fn note_cores(&mut self, node: NodeId, cores: f32, now: Instant) {
        self.of(node, now).cores = Some((cores, now));
    }

    pub fn note_wait(&mut self, node: NodeId, work: Work, wait: Duration, now: Instant) {
        self.of(node, now).waits[work as usize].add(wait.min(LONGEST_WAIT).as_secs_f64(), now);
    }

    /// Says how near the node is to making searches late, from 0 to 1. Means show that only after those searches have
    /// ended, and a node that is relieved looks faster than it is. So this counts at once, and fades slowly.
    pub fn note_strain(&mut self, node: NodeId, strain: f32, now: Instant) {
        let pace = self.of(node, now);
        pace.strain = (strain.min(1.0).max(pace.strain(now)), now);
    }

    /// For each node, the share of its work that it keeps for being under more strain than the median node.
    fn kept(&self, nodes: &[NodeId], now: Instant) -> impl Iterator<Item = f32> + use<> {
        let strains =
            Vec::from_iter(nodes.iter().map(|it| self.nodes.get(it).map_or(0.0, |it| it.strain(now))));
        let usual = median(strains.iter().copied()).unwrap_or_default();
        strains.into_iter().map(move |strain| 1.0 - MOST_RELIEF * (strain - usual).max(0.0))
    }

    /// Whether work has lately queued on most nodes.
    pub fn are_nodes_busy(&self, now: Instant) -> bool {
        now < self.busy_until
    }

    /// How long the median node of such a round has lately taken.
    pub fn usual_time(&self, work: Work, now: Instant) -> Duration {
        Duration::from_secs_f64(self.round_seconds[work as usize].value(QUICK_ROUNDS, now))
    }

    pub fn note_round(&mut self, work: Work, median_time: Duration, timings: &[Timing], now: Instant) {
        self.round_seconds[work as usize].add(median_time.min(LONGEST_WAIT).as_secs_f64(), now);
        for Timing { node, took, spent, .. } in timings {
            let own =
                Duration::from_micros(spent.map_or(0, |spent| spent.work_us.saturating_add(spent.idle_us)));
            self.note_wait(*node, work, took.saturating_sub(own), now);
        }
        let queues = timings.iter().filter_map(|it| Some(it.spent?.queue_us as f32));
        if median(queues) > Some(CROWDED_QUEUE_US as f32) {
            self.busy_until = now + CROWDED_FOR;
        }
        let cpu_seconds =
            timings.iter().filter_map(|it| it.spent).map(|it| it.cpu_us as f64 / 1e6).sum::<f64>();
        for (kind, mean) in self.cpu_seconds.iter_mut().enumerate() {
            mean.add(if kind == work as usize { cpu_seconds } else { 0.0 }, now);
        }
        let ended = timings.iter().filter_map(|it| Some((it, it.spent?))).filter(|_| work == Work::Long);
        let cost = |(timing, spent): (&Timing, Spent)| spent.cpu_us.max(1) as f32 / timing.shards as f32;
        let Some(usual_cost) = median(ended.clone().map(cost)) else { return };
        for it in ended.clone() {
            self.of(it.0.node, now).cost.add((cost(it) / usual_cost).clamp(0.25, 4.0).ln().into(), now);
        }
        let mean = |of: fn(Spent) -> u64| {
            ended.clone().map(|(_, spent)| of(spent) as f64).sum::<f64>() / ended.clone().count() as f64
        };
        self.scan_seconds.add((mean(|it| it.elapsed_us) / 1e6).min(LONGEST_WAIT.as_secs_f64()), now);
        let disk_us = mean(|it| it.disk_us);
        self.disk_share.add(disk_us / (disk_us + mean(|it| it.elapsed_us)).max(1.0), now);
        if mean(|it| it.queue_us) > CROWDED_QUEUE_US as f64 {
            self.crowded_until = now + CROWDED_FOR;
        }
    }

    /// For each node, the median's wait divided by its own.
    fn promptness(&self, nodes: &[NodeId], work: Work, now: Instant) -> impl Iterator<Item = f32> + use<> {
        let wait =
            |node| self.nodes.get(node).map_or(0.0, |it| it.waits[work as usize].value(PRIOR_ROUNDS, now));
        let waits = Vec::from_iter(nodes.iter().map(|node| (wait(node) + WAITS[work as usize].1) as f32));
        let usual = median(waits.iter().copied()).unwrap_or_default();
        waits.into_iter().map(move |wait| usual / wait)
    }

    /// For each node, the share of the searches that may give it work which others could do.
    pub fn shares(&self, nodes: &[NodeId], work: Work, now: Instant) -> Vec<f32> {
        let by_wait =
            self.promptness(nodes, work, now).map(|promptness| (TOLERATED_WAIT * promptness).min(1.0));
        by_wait.zip(self.kept(nodes, now)).map(|(share, kept)| share * kept).collect()
    }

    /// How many shards each node should scan for each one of a usual node.
    pub fn speeds(&self, nodes: &[NodeId], now: Instant) -> Vec<f32> {
        let paces = Vec::from_iter(nodes.iter().map(|node| self.nodes.get(node)));
        let usual_cores = median(paces.iter().filter_map(|&pace| Some(pace?.cores?.0))).unwrap_or(1.0);
        let log_speed = |pace: &Pace| {
            let faded = |(cores, at): (f32, Instant)| {
                (cores / usual_cores).ln() * (-(now - at).div_duration_f32(SPEED_MEMORY)).exp()
            };
            pace.cores.map_or(0.0, faded) - pace.cost.value(PRIOR_ROUNDS, now) as f32
        };
        let importance = (self.scan_seconds.value(PRIOR_ROUNDS, now) / LONG_SCAN_SECONDS).min(1.0) as f32;
        // Every node gets about as much short work, which leaves less of a slow one for scans, and more of a fast one.
        let [short, long] = self.cpu_seconds.map(|it| it.value(PRIOR_ROUNDS, now) as f32);
        let short_per_long = (short / long).min(MOST_SHORT_WORK);
        let speed = |((pace, promptness), kept): ((Option<&Pace>, f32), f32)| {
            let speed = (importance * pace.map_or(0.0, log_speed)).exp();
            let speed = (speed + (speed - 1.0) * short_per_long).max(speed / 2.0);
            (speed * kept * promptness.min(MOST_PROMPTNESS).powf(WAIT_EXPONENT)).clamp(1.0 / 64.0, 64.0)
        };
        let measured = paces.into_iter().zip(self.promptness(nodes, Work::Long, now));
        measured.zip(self.kept(nodes, now)).map(speed).collect()
    }

    pub(super) fn terms(&self, now: Instant) -> Terms {
        let disk = (self.disk_share.value(PRIOR_ROUNDS, now) / MUCH_DISK).min(1.0) as f32;
        let [in_memory, on_disk] = LEAST_GAINS;
        let may_divide = now < self.crowded_until && disk < 1.0;
        Terms { least_gain: in_memory + (on_disk - in_memory) * disk * disk, may_divide }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

    /// After a second of scans, of which each reported the `cores`, took the `cpu_ms` and waited `disk_ms` for the disk.
    fn after(paces: &mut Paces, now: &mut Instant, cores: [f32; 3], cpu_ms: [u64; 3], disk_ms: u64) {
        for _ in 0..100 {
            *now += Duration::from_millis(10);
            let timings = [0, 1, 2].map(|place| {
                paces.note_cores(NODES[place], cores[place], *now);
                let (cpu_us, disk_us) = (cpu_ms[place] * 1000, disk_ms * 1000);
                let spent =
                    Spent { elapsed_us: 200_000, queue_us: 100_000, cpu_us, disk_us, ..Spent::default() };
                Timing { node: NODES[place], shards: 4, took: Duration::from_millis(200), spent: Some(spent) }
            });
            paces.note_round(Work::Long, timings[0].took, &timings, *now);
        }
    }

    #[test]
    fn speed_follows_cores_and_cost() {
        for cores in [[1.0, 4.0, 4.0], [0.25, 1.0, 1.0], [1.0; 3]] {
            let (mut paces, mut now) = (Paces::new(Instant::now()), Instant::now());
            after(&mut paces, &mut now, [4.0; 3], [8, 8, 16], 0);
            NODES.iter().zip(cores).for_each(|(&node, cores)| paces.note_cores(node, cores, now));
            let percents = Vec::from_iter(paces.speeds(&NODES, now).iter().map(|it| (it * 100.0).round()));
            assert_eq!(percents, [100.0 * cores[0] / cores[1], 100.0, 50.0]);
        }
    }

    #[test]
    fn only_a_node_under_more_strain_than_most_is_relieved_and_only_for_a_while() {
        for (strains, kept) in [([3.0, 0.0, -1.0], 10.0), ([1.0, 0.5, 0.5], 55.0), ([1.0; 3], 100.0)] {
            let (mut paces, now) = (Paces::new(Instant::now()), Instant::now());
            NODES.iter().zip(strains).for_each(|(&node, strain)| paces.note_strain(node, strain, now));
            paces.note_strain(NODES[0], 0.0, now);
            let percents = |shares: Vec<f32>| Vec::from_iter(shares.iter().map(|it| (it * 100.0).round()));
            assert_eq!(percents(paces.shares(&NODES, Work::Short, now)), [kept, 100.0, 100.0]);
            assert_eq!(percents(paces.speeds(&NODES, now)), [kept, 100.0, 100.0]);
            assert_eq!(percents(paces.speeds(&NODES, now + 6 * STRAIN_MEMORY)), [100.0; 3]);
        }
    }

    #[test]
    fn short_work_that_all_nodes_get_alike_leaves_a_slow_node_less_for_scans() {
        let (mut paces, mut now) = (Paces::new(Instant::now()), Instant::now());
        after(&mut paces, &mut now, [2.0, 4.0, 6.0], [8; 3], 0);
        let spent = Some(Spent { cpu_us: 2000, ..Spent::default() });
        let timings = NODES.map(|node| Timing { node, shards: 12, took: Duration::ZERO, spent });
        (0..85).for_each(|_| paces.note_round(Work::Short, Duration::ZERO, &timings, now));
        let percents = Vec::from_iter(paces.speeds(&NODES, now).iter().map(|it| (it * 50.0).round() * 2.0));
        assert_eq!(percents, [38.0, 100.0, 162.0]);
    }

    #[test]
    fn scans_that_wait_for_the_disk_make_moves_dear_and_keep_shards_whole() {
        let terms = [0, 200].map(|disk_ms| {
            let (mut paces, mut now) = (Paces::new(Instant::now()), Instant::now());
            after(&mut paces, &mut now, [4.0; 3], [8; 3], disk_ms);
            (paces.terms(now).least_gain > 0.25, paces.terms(now).may_divide)
        });
        assert_eq!(terms, [(false, true), (true, false)]);
    }
}
