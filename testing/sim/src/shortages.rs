//! Runs in which nodes also run out of things, on top of the other faults.
//!
//! Three limits hold throughout: no reply of the log may be large, a shard's queue of writes is short, and parts
//! never expire by position. Disks, memory, descriptors, maps and threads run short for a while, on one node or
//! on all at once. In the end the cluster must also have freed every part, and have carried out every erasure.

use tideline_corpus::SeededRng;
use tideline_model::NodeId;
use tideline_runtime::DiskFault;

use crate::cluster::Cluster;

/// A whole cluster state is often larger than this, and so is a run of commands.
const MAX_LOG_REPLY_BYTES: usize = 4 << 10;
/// About as much as a few writes take.
const RESERVE_BYTES: u64 = 16 << 10;
/// A majority that can't save fills a queue of this length within a few seconds.
const MAX_PENDING: usize = 12;
const MEAN_GAP_MS: u64 = 2_000;

#[derive(Clone, Copy, Debug)]
enum Resource {
    Disk,
    Memory,
    Descriptors,
    Maps,
    Threads,
}

const RESOURCES: [(Resource, u32); 5] = [
    (Resource::Disk, 4),
    (Resource::Memory, 4),
    (Resource::Descriptors, 1),
    (Resource::Maps, 1),
    (Resource::Threads, 1),
];

/// A cluster under the three limits that hold throughout.
pub fn limited_cluster(rng: SeededRng) -> Cluster {
    let mut settings = crate::settings_with_pilots();
    settings.replication.reserve_bytes = RESERVE_BYTES;
    settings.replication.part_lifetime = 1 << 40;
    settings.replication.max_pending = Some(MAX_PENDING);
    settings.replication.keep_for_copies.writes = MAX_PENDING as u64 * 3 / 4;
    let mut cluster = Cluster::new(rng, settings);
    cluster.network.max_log_reply_bytes = MAX_LOG_REPLY_BYTES;
    cluster
}

pub struct Shortages {
    rng: SeededRng,
    next_ms: u64,
    /// The shortages that are on, each with the time at which it ends.
    endings: Vec<(u64, Resource, NodeId)>,
}

impl Shortages {
    pub fn new(mut rng: SeededRng) -> Self {
        Self { next_ms: rng.below(2 * MEAN_GAP_MS), rng, endings: Vec::new() }
    }

    pub fn step(&mut self, cluster: &mut Cluster) {
        let now_ms = cluster.now_ms;
        let _span = tracing::error_span!("at", ms = now_ms).entered();
        for (_, resource, id) in self.endings.extract_if(.., |ending| ending.0 <= now_ms) {
            end(resource, id, cluster);
        }
        if now_ms < self.next_ms {
            return;
        }
        self.next_ms = now_ms + self.rng.below(2 * MEAN_GAP_MS);
        let resource = self.rng.weighted(&RESOURCES);
        let ends_ms = now_ms + self.rng.weighted(&[(500, 2), (4_000, 2), (15_000, 1)]);
        // The nodes of a cluster have the same hardware and about as much data, so they often run out together.
        let ids = if self.rng.percent(30) { cluster.ids() } else { vec![*self.rng.pick(&cluster.ids())] };
        for id in ids {
            self.begin(resource, id, cluster);
            self.endings.push((ends_ms, resource, id));
        }
    }

    /// Ends every shortage on every node, since an old copy of a disk may have brought its old capacity back.
    pub fn heal(cluster: &mut Cluster) {
        for id in cluster.ids() {
            RESOURCES.into_iter().for_each(|(resource, _)| end(resource, id, cluster));
        }
    }

    /// Describes parts that are not freed yet or an erasure that is not finished, if there are any.
    pub fn unsettled(cluster: &Cluster) -> Option<String> {
        cluster.machines.iter().find_map(|(id, machine)| {
            let node = &machine.process.as_ref()?.node;
            let status = node.replication.replicas.status();
            if let bytes @ 1.. = status.part_bytes {
                return Some(format!("node {id} still has {bytes} bytes of parts"));
            }
            let cluster_state = node.log.cluster_state();
            let unerased = cluster_state.collections().find(|collection| !collection.erasing().is_empty())?;
            Some(format!("{} is still being erased by {:?}", unerased.name, unerased.erasing()))
        })
    }

    fn begin(&mut self, resource: Resource, id: NodeId, cluster: &mut Cluster) {
        tracing::warn!(?resource, node = id.0, "shortage");
        let machine = cluster.machine(id);
        match resource {
            Resource::Disk => {
                let capacity_bytes = machine.disk.used_bytes() + self.rng.below(4 * RESERVE_BYTES);
                machine.disk.set_capacity(Some(capacity_bytes));
            }
            Resource::Memory => {
                let used_bytes = machine.process.as_ref().map_or(0, |it| it.node.env.memory.used_bytes());
                machine.limit_memory(used_bytes / 2 + self.rng.below(2 * used_bytes + 1));
            }
            Resource::Descriptors => machine.disk.set_fault(DiskFault::NoDescriptors),
            Resource::Maps => machine.disk.set_fault(DiskFault::NoMaps),
            Resource::Threads => machine.process.iter().for_each(|it| it.node.env.take_threads(true)),
        }
    }
}

fn end(resource: Resource, id: NodeId, cluster: &mut Cluster) {
    tracing::warn!(?resource, node = id.0, "the shortage ends");
    let machine = cluster.machine(id);
    match resource {
        Resource::Disk => machine.disk.set_capacity(None),
        Resource::Memory => machine.limit_memory(u64::MAX),
        Resource::Descriptors | Resource::Maps => machine.disk.set_fault(DiskFault::None),
        Resource::Threads => machine.process.iter().for_each(|it| it.node.env.take_threads(false)),
    }
}
