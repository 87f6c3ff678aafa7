//! The faults, which overlap freely but for one rule: only one disk at a time may have lost what it
//! had synced. A second may lose it once the first one's node has been ready.

use std::collections::BTreeMap;

use tideline_corpus::SeededRng;
use tideline_model::NodeId;
use tideline_runtime::{Disk, DiskFault, MemoryDisk};

use crate::cluster::Cluster;
use crate::drains::Drains;
use crate::network::NetworkConditions;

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
    BadNetwork,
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
    (Fault::BadNetwork, 5),
    (Fault::SkewedClock, 2),
    (Fault::Drain, 3),
    (Fault::NewNode, 1),
];

/// What happens some time after a fault has begun, usually to end it.
#[derive(Debug)]
enum FollowUp {
    Start(NodeId),
    LosePower(NodeId),
    Resume(NodeId, u64),
    RepairDisk(NodeId),
    Reconnect(Vec<(NodeId, NodeId)>),
    RestoreNetwork,
    Undrain(NodeId),
}

/// Whether some disk counts as having lost synced data. While one does, no other may.
#[derive(Clone, Copy, PartialEq)]
enum DataLoss {
    None,
    /// It counts until this node is ready again.
    Until(NodeId),
    /// A flipped bit may go unnoticed for long, so it counts for the rest of the run.
    Permanent,
}

pub struct Faults {
    pub injected: u64,
    pub drains: Drains,
    rng: SeededRng,
    /// Each run uses only some kinds of fault, so that those come often enough to overlap.
    kinds: Vec<(Fault, u32)>,
    mean_gap_ms: u64,
    next_ms: u64,
    follow_ups: Vec<(u64, FollowUp)>,
    old_disks: BTreeMap<NodeId, MemoryDisk>,
    data_loss: DataLoss,
}

impl Faults {
    pub fn new(mut rng: SeededRng) -> Self {
        let mut kinds: Vec<_> = FAULTS.into_iter().filter(|_| rng.percent(55)).collect();
        kinds.push((Fault::PowerLoss, 1));
        // In some runs the faults begin while the cluster is being founded.
        let next_ms = *rng.pick(&[0, 2_000, 2_000, 2_000]);
        let mean_gap_ms = *rng.pick(&[500, 1_200, 1_200, 2_500]);
        Self {
            injected: 0,
            drains: Drains::default(),
            rng,
            kinds,
            mean_gap_ms,
            next_ms,
            follow_ups: Vec::new(),
            old_disks: BTreeMap::new(),
            data_loss: DataLoss::None,
        }
    }

    /// Leaves all losses of synced data to some other source of faults.
    pub fn spare_the_disks(&mut self) {
        self.data_loss = DataLoss::Permanent;
    }

    /// Leaves it to some other source of faults to add and drain nodes.
    pub fn spare_the_shape(&mut self) {
        self.kinds.retain(|(fault, _)| !matches!(fault, Fault::Drain | Fault::NewNode));
    }

    pub fn step(&mut self, cluster: &mut Cluster) {
        let now_ms = cluster.now_ms;
        let _span = tracing::error_span!("at", ms = now_ms).entered();
        let due: Vec<_> = self.follow_ups.extract_if(.., |(at_ms, _)| *at_ms <= now_ms).collect();
        due.into_iter().for_each(|(_, follow_up)| self.follow_up(follow_up, cluster));
        if matches!(self.data_loss, DataLoss::Until(id) if cluster.machines[&id].is_ready()) {
            self.data_loss = DataLoss::None;
        }
        if now_ms < self.next_ms {
            return;
        }
        self.next_ms = now_ms + self.rng.below(2 * self.mean_gap_ms);
        let kept = *self.rng.pick(&cluster.ids());
        if cluster.machines[&kept].is_ready() {
            self.old_disks.insert(kept, cluster.machines[&kept].disk.copy());
        }
        let fault = self.rng.weighted(&self.kinds);
        let id = self.victim(cluster);
        if self.inject(fault, id, cluster).is_some() {
            tracing::warn!(?fault, node = id.0, "fault");
            self.injected += 1;
        }
    }

    pub fn heal(&mut self, cluster: &mut Cluster) {
        tracing::warn!("healing");
        while let Some((_, follow_up)) = self.follow_ups.pop() {
            self.follow_up(follow_up, cluster);
        }
        cluster.machines.values_mut().for_each(|machine| machine.clock_rate = 100);
    }

    /// Picks a node at random, and the leader more often than the others.
    fn victim(&mut self, cluster: &Cluster) -> NodeId {
        let id = *self.rng.pick(&cluster.ids());
        let leader = cluster.machines[&id].inspect(|node| node.log.status().leader).flatten();
        leader.filter(|_| self.rng.percent(25)).unwrap_or(id)
    }

    /// Returns `None` if this fault is not possible now.
    fn inject(&mut self, fault: Fault, id: NodeId, cluster: &mut Cluster) -> Option<()> {
        let lasting_ms = self.rng.weighted(&[(50, 4), (600, 8), (3_000, 6), (16_000, 2)]);
        let lasting_ms = lasting_ms / 2 + self.rng.below(lasting_ms);
        let follow_up = match fault {
            Fault::Kill => {
                cluster.machine(id).stop(MemoryDisk::copy);
                FollowUp::Start(id)
            }
            Fault::PowerLoss => self.cut_power(id, cluster),
            Fault::PowerLossWhileWriting => {
                cluster.machine(id).disk.set_fault(DiskFault::StopAfter(self.rng.below(12)));
                self.follow_ups.push((cluster.now_ms + 200, FollowUp::LosePower(id)));
                return Some(());
            }
            Fault::PowerLossEverywhere => {
                cluster.ids().into_iter().for_each(|id| self.follow_up(FollowUp::LosePower(id), cluster));
                return Some(());
            }
            Fault::Pause => {
                cluster.machine(id).paused = true;
                // A stopped process sees its clock jump. A suspended machine does not.
                FollowUp::Resume(id, *self.rng.pick(&[lasting_ms, 0]))
            }
            Fault::EmptyDisk | Fault::OldDisk | Fault::FlippedBit => self.damage_disk(fault, id, cluster)?,
            Fault::FullDisk | Fault::FailingSync => {
                let is_full = matches!(fault, Fault::FullDisk);
                cluster.machine(id).disk.set_fault(if is_full {
                    DiskFault::Full
                } else {
                    DiskFault::FailingSync
                });
                FollowUp::RepairDisk(id)
            }
            Fault::Partition => self.partition(id, true, cluster),
            Fault::OneWayPartition => self.partition(id, false, cluster),
            Fault::BadNetwork => {
                cluster.network.conditions = self.conditions();
                FollowUp::RestoreNetwork
            }
            Fault::SkewedClock => {
                cluster.machine(id).clock_rate = *self.rng.pick(&[30, 70, 150, 400]);
                return Some(());
            }
            Fault::Drain => {
                self.drain(id, true, cluster);
                FollowUp::Undrain(id)
            }
            Fault::NewNode => {
                return (3..MAX_MACHINES).contains(&cluster.machines.len()).then(|| cluster.add_machine());
            }
        };
        self.follow_ups.push((cluster.now_ms + lasting_ms, follow_up));
        Some(())
    }

    fn follow_up(&mut self, follow_up: FollowUp, cluster: &mut Cluster) {
        tracing::warn!(?follow_up, "fault");
        match follow_up {
            FollowUp::Start(id) => cluster.start(id),
            FollowUp::LosePower(id) => {
                let start = self.cut_power(id, cluster);
                self.follow_ups.push((cluster.now_ms + self.rng.below(1_500), start));
            }
            FollowUp::Resume(id, jump_ms) => {
                if std::mem::take(&mut cluster.machine(id).paused) {
                    cluster.machine(id).jump_clock(jump_ms);
                }
            }
            FollowUp::RepairDisk(id) => cluster.machine(id).disk.set_fault(DiskFault::None),
            FollowUp::Reconnect(links) => cluster.network.cut.retain(|link| !links.contains(link)),
            FollowUp::RestoreNetwork => cluster.network.conditions = NetworkConditions::default(),
            FollowUp::Undrain(id) => self.drain(id, false, cluster),
        }
    }

    fn cut_power(&mut self, id: NodeId, cluster: &mut Cluster) -> FollowUp {
        let seed = self.rng.next_u64();
        // A node that isn't ready may have another cluster's disk, of which scenarios check that nothing changes.
        let is_ready = cluster.machine(id).is_ready();
        cluster.machine(id).stop(|disk| match disk.after_power_loss(seed) {
            disk if is_ready => with_damaged_patch_logs(disk, seed),
            disk => disk,
        });
        FollowUp::Start(id)
    }

    fn damage_disk(&mut self, fault: Fault, id: NodeId, cluster: &mut Cluster) -> Option<FollowUp> {
        if self.data_loss != DataLoss::None || cluster.machines.len() < 3 {
            return None;
        }
        let (disk, data_loss) = match fault {
            Fault::OldDisk => (self.old_disks.get(&id)?.copy(), DataLoss::Until(id)),
            Fault::FlippedBit => (self.with_flipped_bit(&cluster.machines[&id].disk)?, DataLoss::Permanent),
            _ => (MemoryDisk::default(), DataLoss::Until(id)),
        };
        let start = self.cut_power(id, cluster);
        cluster.machine(id).disk = disk;
        self.data_loss = data_loss;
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
    fn partition(&mut self, id: NodeId, both_ways: bool, cluster: &mut Cluster) -> FollowUp {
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
        FollowUp::Reconnect(links)
    }

    fn conditions(&mut self) -> NetworkConditions {
        let mut chance = || *self.rng.pick(&[0, 10, 50, 200]);
        let lost = chance();
        let repeated = chance();
        let straggling = chance();
        let forged = 5 * chance();
        NetworkConditions { lost, repeated, straggling, forged, jitter_ms: *self.rng.pick(&[0, 10, 40, 300]) }
    }

    /// Begins or ends a drain as an operator would: through any node, and without waiting to hear whether it worked.
    fn drain(&mut self, id: NodeId, draining: bool, cluster: &Cluster) {
        if let Some(process) = &cluster.machines[self.rng.pick(&cluster.ids())].process {
            // Draining before there is a collection could leave too few nodes to make it.
            if process.node.log.cluster_state().collections().next().is_some() {
                self.drains.send(&cluster.machines[&id].spec.name, draining, process);
            }
        }
    }
}

/// Damages or removes about one in four saved logs of patches. They are derived, so any number of nodes may lose them.
fn with_damaged_patch_logs(disk: MemoryDisk, seed: u64) -> MemoryDisk {
    let mut rng = SeededRng::new(&[seed]);
    for (path, length) in disk.files().into_iter().filter(|(path, _)| path.ends_with(".patched")) {
        match rng.below(8) {
            0 => disk.remove(&path).expect("a disk has no fault after a loss of power"),
            1 => disk.flip_bit(&path, rng.below(8 * length)),
            _ => continue,
        }
        tracing::warn!(path, "damaging a saved log of patches");
    }
    disk
}
