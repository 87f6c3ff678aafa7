//! Losses of data that go beyond one old or empty disk. They take the place of the ordinary ones, and each
//! lasts until its nodes are ready again.
//!
//! When two voters forget at once, only their logs go back, so that every shard keeps its writes. If no log is
//! left with the last entries, the nodes must say so, and get their logs back as from an operator.

use std::collections::BTreeMap;

use tideline_corpus::SeededRng;
use tideline_model::NodeId;
use tideline_runtime::{Disk, MemoryDisk};

use crate::cluster::Cluster;

const LOG_FILES: [&str; 2] = ["log/journal", "log/snapshot"];
const MEAN_GAP_MS: u64 = 1_500;

#[derive(Clone, Copy, Debug)]
enum Loss {
    /// A new machine, with neither data nor marks.
    ReplacedMachine,
    /// The data and the marks go back together.
    OldMachine,
    /// The node gets a copy of another node's data folder.
    OthersDisk,
    TwoOldLogs,
    OldAndEmptyLog,
}

const LOSSES: [(Loss, u32); 5] = [
    (Loss::ReplacedMachine, 2),
    (Loss::OldMachine, 2),
    (Loss::OthersDisk, 1),
    (Loss::TwoOldLogs, 4),
    (Loss::OldAndEmptyLog, 3),
];

pub struct LostDisks {
    rng: SeededRng,
    next_ms: u64,
    /// Each node's data and marks, from some time when it was ready.
    images: BTreeMap<NodeId, (MemoryDisk, MemoryDisk)>,
    /// The nodes that have yet to be ready again, each with the data folder that was taken from it.
    victims: BTreeMap<NodeId, Option<MemoryDisk>>,
}

impl LostDisks {
    pub fn new(rng: SeededRng) -> Self {
        Self { rng, next_ms: 2_000, images: BTreeMap::new(), victims: BTreeMap::new() }
    }

    pub fn step(&mut self, cluster: &mut Cluster) {
        self.operate(cluster);
        if cluster.now_ms < self.next_ms || cluster.machines.len() < 3 {
            return;
        }
        self.next_ms = cluster.now_ms + self.rng.below(2 * MEAN_GAP_MS);
        let loss = self.rng.weighted(&LOSSES);
        let ids = cluster.ids();
        let [one, other] = [(); 2].map(|()| *self.rng.pick(&ids));
        if self.victims.is_empty() && one != other && self.inject(loss, one, other, cluster).is_some() {
            tracing::warn!(?loss, one = one.0, other = other.0, "fault");
        }
        for (&id, machine) in cluster.machines.iter().filter(|(_, machine)| machine.is_ready()) {
            if self.rng.percent(50) {
                self.images.insert(id, (machine.disk.copy(), machine.bootstrap_disk.copy()));
            }
        }
    }

    /// Does what the nodes ask of an operator.
    pub fn operate(&mut self, cluster: &mut Cluster) {
        self.victims.retain(|id, _| !cluster.machines[id].is_ready());
        for (&id, taken) in &mut self.victims {
            let Some(status) = cluster.machines[&id].inspect(|node| node.log.status()) else { continue };
            let Some(reason) = status.waiting_for else {
                *taken = None;
                continue;
            };
            let is_misplaced = reason.starts_with("its own disk");
            // An old log may be from before its node voted, and then it is an empty one.
            // The count may also include a node that is about to get a vote.
            let are_both_empty =
                ["2", "3"].iter().any(|it| reason.contains(&format!("{it} of them with an empty")));
            let is_needed = reason.contains("none has all the changes") || are_both_empty;
            if let Some(own) = taken.take_if(|_| is_misplaced || is_needed) {
                let disk = if is_misplaced { own } else { with_log(&cluster.machines[&id].disk, &own) };
                restart_on(cluster, id, disk, None);
            }
        }
    }

    fn inject(&mut self, loss: Loss, one: NodeId, other: NodeId, cluster: &mut Cluster) -> Option<()> {
        let (old, old_marks) = self.images.get(&one)?;
        let others_old = &self.images.get(&other)?.0;
        let disk_of = |cluster: &Cluster, id| cluster.machines[&id].disk.copy();
        let mut victims = BTreeMap::from([(one, Some(disk_of(cluster, one)))]);
        match loss {
            Loss::ReplacedMachine | Loss::OldMachine => {
                let is_new = matches!(loss, Loss::ReplacedMachine);
                let (data, marks) = if is_new { Default::default() } else { (old.copy(), old_marks.copy()) };
                restart_on(cluster, one, data, Some(marks));
                victims.insert(one, None);
            }
            Loss::OthersDisk => restart_on(cluster, one, others_old.copy(), None),
            Loss::TwoOldLogs | Loss::OldAndEmptyLog => {
                let empty = MemoryDisk::default();
                let second = if matches!(loss, Loss::TwoOldLogs) { others_old } else { &empty };
                victims.insert(other, Some(disk_of(cluster, other)));
                for (id, source) in [(one, old), (other, second)] {
                    restart_on(cluster, id, with_log(&cluster.machines[&id].disk, source), None);
                }
            }
        }
        self.victims = victims;
        Some(())
    }
}

fn restart_on(cluster: &mut Cluster, id: NodeId, data: MemoryDisk, marks: Option<MemoryDisk>) {
    let machine = cluster.machine(id);
    machine.stop(MemoryDisk::copy);
    machine.disk = data;
    machine.bootstrap_disk = marks.unwrap_or_else(|| machine.bootstrap_disk.clone());
    cluster.start(id);
}

/// A copy of `disk` that has the log of `source`.
fn with_log(disk: &MemoryDisk, source: &MemoryDisk) -> MemoryDisk {
    let disk = disk.copy();
    for path in LOG_FILES {
        let done = match source.read(path).expect("a copy has no faults") {
            Some(content) => disk.replace(path, &content),
            None => disk.remove(path),
        };
        done.expect("a copy has no faults");
    }
    disk.copy()
}
