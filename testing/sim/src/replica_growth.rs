//! An operator who gives the clients' collection more replicas while the faults go on.

use tideline_corpus::SeededRng;

use crate::clients::COLLECTION;
use crate::cluster::Cluster;

const MEAN_GAP_MS: u64 = 4_000;
const MOST_REPLICAS: u32 = 5;

pub struct ReplicaGrowth {
    rng: SeededRng,
    next_ms: u64,
}

impl ReplicaGrowth {
    /// With one replica, a lost disk would lose writes, which no promise forbids.
    pub const FIRST_REPLICAS: u32 = 2;

    pub fn new(mut rng: SeededRng) -> Self {
        Self { next_ms: rng.below(2 * MEAN_GAP_MS), rng }
    }

    /// Now and then asks some node for more replicas, and doesn't wait to hear whether that worked.
    pub fn step(&mut self, cluster: &Cluster) {
        if cluster.now_ms < self.next_ms {
            return;
        }
        self.next_ms = cluster.now_ms + self.rng.below(2 * MEAN_GAP_MS);
        let more = 1 + self.rng.below((MOST_REPLICAS - Self::FIRST_REPLICAS).into()) as u32;
        let replicas = (Self::FIRST_REPLICAS + more).min(cluster.machines.len() as u32);
        if let Some(process) = &cluster.machines[self.rng.pick(&cluster.ids())].process {
            let node = process.node.clone();
            process.runtime.spawn(async move { node.raise_replicas(COLLECTION, replicas).await });
        }
    }

    /// Describes a shard that has too few replicas although some node could take another, if there is one.
    pub fn unsettled(cluster: &Cluster) -> Option<String> {
        cluster.machines.values().find_map(|machine| {
            let cluster_state = machine.process.as_ref()?.node.log.cluster_state();
            let collection = cluster_state.collection(COLLECTION).ok()?;
            let lacking = collection.shards.iter().find(|shard| {
                let has_room =
                    cluster_state.nodes().any(|node| !node.draining && shard.holder(node.spec.id).is_none());
                has_room && shard.replicas.len() < collection.replicas as usize
            })?;
            Some(format!("a shard has {} of {} replicas", lacking.replicas.len(), collection.replicas))
        })
    }
}
