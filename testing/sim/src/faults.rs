//! The faults, which overlap freely but for one rule: only one disk at a time may have lost what it
//! had synced. A second may lose it once the first one's node has been ready.

use std::collections::BTreeMap;

use tideline_corpus::SeededRng;
use tideline_model::NodeId;
use tideline_runtime::{DiskFault, MemoryDisk};

use crate::cluster::Cluster;
use crate::network::Weather;

const MAX_MACHINES: usize = 7;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    PowerLoss,
    /// In the middle of whatever the disk is doing.
    PowerLossWhileWriting,
    PowerLossEverywhere,
    Pause,
    EmptyDisk,
    OldDisk,
    FlippedBit,
    FullDisk,
    FailingSync,
    Partition,
    OneWayPartition,
    BadWeather,
    SkewedClock,
    Drain,
    NewNode,
}

const FAULTS: [(Fault, u32); 16] = [
    (Fault::Kill, 4),
    (Fault::PowerLoss, 6),
    (Fault::PowerLossWhileWriting, 6),
    (Fault::PowerLossEverywhere, 3),
    (Fault::Pause, 5),
    (Fault::EmptyDisk, 8),
    (Fault::OldDisk, 10),
    (Fault::FlippedBit, 2),
    (Fault::FullDisk, 3),
    (Fault::FailingSync, 3),
    (Fault::Partition, 6),
    (Fault::OneWayPartition, 5),
    (Fault::BadWeather, 5),
    (Fault::SkewedClock, 2),
    (Fault::Drain, 3),
    (Fault::NewNode, 1),
];

#[derive(Debug)]
enum Sequel {
    Start(NodeId),
    LosePower(NodeId),
    Resume(NodeId, u64),
    MendDisk(NodeId),
    Reconnect(Vec<(NodeId, NodeId)>),
    CalmWeather,
    Undrain(NodeId),
}

#[derive(Clone, Copy, PartialEq)]
enum Amnesia {
    None,
    Until(NodeId),
    /// Damage may lie unseen for long, so no disk is lost after it.
    Lasting,
}

pub struct Faults {
    pub struck: u64,
    rng: SeededRng,
    /// Each run has only some kinds, so that those strike often enough to meet.
    kinds: Vec<(Fault, u32)>,
    mean_gap_ms: u64,
    next_ms: u64,
    sequels: Vec<(u64, Sequel)>,
    old_disks: BTreeMap<NodeId, MemoryDisk>,
    amnesia: Amnesia,
}

impl Faults {
    pub fn new(mut rng: SeededRng) -> Self {
        let mut kinds: Vec<_> = FAULTS.into_iter().filter(|_| rng.percent(55)).collect();
        kinds.push((Fault::PowerLoss, 1));
        // Some runs strike while the cluster is being founded.
        let next_ms = *rng.pick(&[0, 2_000, 2_000, 2_000]);
        let (mean_gap_ms, amnesia) = (*rng.pick(&[500, 1_200, 1_200, 2_500]), Amnesia::None);
        Self {
            struck: 0,
            rng,
            kinds,
            mean_gap_ms,
            next_ms,
            sequels: Vec::new(),
            old_disks: BTreeMap::new(),
            amnesia,
        }
    }

    pub fn step(&mut self, cluster: &mut Cluster) {
        let now_ms = cluster.now_ms;
        let _span = tracing::error_span!("at", ms = now_ms).entered();
        let due: Vec<_> = self.sequels.extract_if(.., |(at_ms, _)| *at_ms <= now_ms).collect();
        due.into_iter().for_each(|(_, sequel)| self.follow_up(sequel, cluster));
        if matches!(self.amnesia, Amnesia::Until(id) if cluster.machines[&id].is_ready()) {
            self.amnesia = Amnesia::None;
        }
        if now_ms < self.next_ms {
            return;
        }
        self.next_ms = now_ms + self.rng.below(2 * self.mean_gap_ms);
        let kept = *self.rng.pick(&cluster.ids());
        if cluster.machines[&kept].is_ready() {
            self.old_disks.insert(kept, cluster.machines[&kept].disk.copy());
        }
        let (fault, id) = (self.rng.weighted(&self.kinds), self.victim(cluster));
        if self.strike(fault, id, cluster).is_some() {
            tracing::warn!(?fault, node = id.0, "fault");
            self.struck += 1;
        }
    }

    pub fn heal(&mut self, cluster: &mut Cluster) {
        tracing::warn!("healing");
        while let Some((_, sequel)) = self.sequels.pop() {
            self.follow_up(sequel, cluster);
        }
        cluster.machines.values_mut().for_each(|machine| machine.clock_rate = 100);
    }

    /// The leader, more often than the others.
    fn victim(&mut self, cluster: &Cluster) -> NodeId {
        let id = *self.rng.pick(&cluster.ids());
        let leader =
            cluster.machines[&id].process.as_ref().and_then(|process| process.node.log.status().leader);
        leader.filter(|_| self.rng.percent(25)).unwrap_or(id)
    }

    /// `None` if this fault can't strike now.
    fn strike(&mut self, fault: Fault, id: NodeId, cluster: &mut Cluster) -> Option<()> {
        let lasting_ms = self.rng.weighted(&[(50, 4), (600, 8), (3_000, 6), (16_000, 2)]);
        let lasting_ms = lasting_ms / 2 + self.rng.below(lasting_ms);
        let sequel = match fault {
            Fault::Kill => {
                cluster.machine(id).stop(MemoryDisk::copy);
                Sequel::Start(id)
            }
            Fault::PowerLoss => self.cut_power(id, cluster),
            Fault::PowerLossWhileWriting => {
                cluster.machine(id).disk.set_fault(DiskFault::StopAfter(self.rng.below(12)));
                self.sequels.push((cluster.now_ms + 200, Sequel::LosePower(id)));
                return Some(());
            }
            Fault::PowerLossEverywhere => {
                cluster.ids().into_iter().for_each(|id| self.follow_up(Sequel::LosePower(id), cluster));
                return Some(());
            }
            Fault::Pause => {
                cluster.machine(id).paused = true;
                // A stopped process sees its clock jump. A suspended machine does not.
                Sequel::Resume(id, *self.rng.pick(&[lasting_ms, 0]))
            }
            Fault::EmptyDisk | Fault::OldDisk | Fault::FlippedBit => self.spoil_disk(fault, id, cluster)?,
            Fault::FullDisk | Fault::FailingSync => {
                let is_full = matches!(fault, Fault::FullDisk);
                cluster.machine(id).disk.set_fault(if is_full {
                    DiskFault::Full
                } else {
                    DiskFault::FailingSync
                });
                Sequel::MendDisk(id)
            }
            Fault::Partition => self.partition(id, true, cluster),
            Fault::OneWayPartition => self.partition(id, false, cluster),
            Fault::BadWeather => {
                cluster.network.weather = self.weather();
                Sequel::CalmWeather
            }
            Fault::SkewedClock => {
                cluster.machine(id).clock_rate = *self.rng.pick(&[30, 70, 150, 400]);
                return Some(());
            }
            Fault::Drain => {
                self.drain(id, true, cluster);
                Sequel::Undrain(id)
            }
            Fault::NewNode => {
                return (3..MAX_MACHINES).contains(&cluster.machines.len()).then(|| cluster.add_machine());
            }
        };
        self.sequels.push((cluster.now_ms + lasting_ms, sequel));
        Some(())
    }

    fn follow_up(&mut self, sequel: Sequel, cluster: &mut Cluster) {
        tracing::warn!(?sequel, "fault");
        match sequel {
            Sequel::Start(id) => cluster.start(id),
            Sequel::LosePower(id) => {
                let start = self.cut_power(id, cluster);
                self.sequels.push((cluster.now_ms + self.rng.below(1_500), start));
            }
            Sequel::Resume(id, jump_ms) => {
                if std::mem::take(&mut cluster.machine(id).paused) {
                    cluster.machine(id).jump_clock(jump_ms);
                }
            }
            Sequel::MendDisk(id) => cluster.machine(id).disk.set_fault(DiskFault::None),
            Sequel::Reconnect(links) => cluster.network.cut.retain(|link| !links.contains(link)),
            Sequel::CalmWeather => cluster.network.weather = Weather::default(),
            Sequel::Undrain(id) => self.drain(id, false, cluster),
        }
    }

    fn cut_power(&mut self, id: NodeId, cluster: &mut Cluster) -> Sequel {
        let seed = self.rng.next_u64();
        cluster.machine(id).stop(|disk| disk.after_power_loss(seed));
        Sequel::Start(id)
    }

    fn spoil_disk(&mut self, fault: Fault, id: NodeId, cluster: &mut Cluster) -> Option<Sequel> {
        if self.amnesia != Amnesia::None || cluster.machines.len() < 3 {
            return None;
        }
        let (disk, amnesia) = match fault {
            Fault::OldDisk => (self.old_disks.get(&id)?.copy(), Amnesia::Until(id)),
            Fault::FlippedBit => (self.with_flipped_bit(&cluster.machines[&id].disk)?, Amnesia::Lasting),
            _ => (MemoryDisk::default(), Amnesia::Until(id)),
        };
        let start = self.cut_power(id, cluster);
        (cluster.machine(id).disk, self.amnesia) = (disk, amnesia);
        Some(start)
    }

    fn with_flipped_bit(&mut self, disk: &MemoryDisk) -> Option<MemoryDisk> {
        let files: Vec<_> = disk.files().into_iter().filter(|(_, length)| *length > 0).collect();
        let (path, length) = (!files.is_empty()).then(|| self.rng.pick(&files))?;
        tracing::warn!(path, "flipping a bit");
        let damaged = disk.copy();
        damaged.flip_bit(path, self.rng.below(8 * length));
        Some(damaged)
    }

    /// Cuts `id` and perhaps others from the rest, but sometimes leaves a node that reaches both.
    fn partition(&mut self, id: NodeId, both_ways: bool, cluster: &mut Cluster) -> Sequel {
        let (mut near, mut far): (Vec<_>, Vec<_>) =
            cluster.ids().into_iter().partition(|&other| other == id || self.rng.percent(20));
        if self.rng.percent(30) && !far.is_empty() {
            far.remove(self.rng.below(far.len() as u64) as usize);
        }
        if self.rng.percent(50) {
            std::mem::swap(&mut near, &mut far);
        }
        let mut links: Vec<_> = near.iter().flat_map(|&a| far.iter().map(move |&b| (a, b))).collect();
        if both_ways {
            links.extend(links.clone().into_iter().map(|(a, b)| (b, a)));
        }
        tracing::warn!(?near, ?far, both_ways, "cutting");
        cluster.network.cut.extend(&links);
        Sequel::Reconnect(links)
    }

    fn weather(&mut self) -> Weather {
        let mut chance = || *self.rng.pick(&[0, 10, 50, 200]);
        let (lost, repeated, straggling, forged) = (chance(), chance(), chance(), 5 * chance());
        Weather { lost, repeated, straggling, forged, jitter_ms: *self.rng.pick(&[0, 10, 40, 300]) }
    }

    /// As an operator would, through any node, and without waiting to hear whether it worked.
    fn drain(&mut self, id: NodeId, draining: bool, cluster: &Cluster) {
        let name = cluster.machines[&id].spec.name.clone();
        if let Some(process) = &cluster.machines[self.rng.pick(&cluster.ids())].process {
            let node = process.node.clone();
            // Draining before there is a collection could leave too few nodes to make it.
            if node.log.cluster_state().collections().next().is_some() {
                process.runtime.spawn(async move { node.drain_node(&name, draining).await });
            }
        }
    }
}
