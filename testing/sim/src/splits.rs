//! An operator who splits every collection again and again, and now and then cancels a split. Or one who leaves it
//! all to the cluster, whose nodes then also claim workloads at random, so that replicas move away from them.

use std::time::Duration;

use tideline_corpus::SeededRng;
use tideline_node::Layout;
use tideline_state::ClusterState;

use crate::cluster::Cluster;

const MOST_SHARDS: u32 = 24;
const CANCEL_PERCENT: u64 = 15;

pub struct Splitter {
    rng: SeededRng,
    mean_gap_ms: u64,
    next_ms: u64,
    leaves_it_to_the_cluster: bool,
}

impl Splitter {
    pub fn new(mut rng: SeededRng) -> Self {
        let mean_gap_ms = *rng.pick(&[700, 2_000, 4_000]);
        Self { next_ms: rng.below(10_000), mean_gap_ms, rng, leaves_it_to_the_cluster: false }
    }

    pub fn automatic(rng: SeededRng) -> Self {
        Self { leaves_it_to_the_cluster: true, mean_gap_ms: 400, next_ms: 0, rng }
    }

    /// Now and then sends a request through some node, and doesn't wait to hear whether it worked.
    pub fn step(&mut self, cluster: &Cluster) {
        if cluster.now_ms < self.next_ms || cluster.ids().is_empty() {
            return;
        }
        self.next_ms = cluster.now_ms + self.rng.below(2 * self.mean_gap_ms);
        let Some(process) = &cluster.machines[self.rng.pick(&cluster.ids())].process else { return };
        let collections = Vec::from_iter(process.node.log.cluster_state().collections().cloned());
        if collections.is_empty() {
            return;
        }
        let (node, collection) = (process.node.clone(), self.rng.pick(&collections).clone());
        let shards = collection.shard_count() * *self.rng.pick(&[2, 2, 3, 4]);
        if self.leaves_it_to_the_cluster {
            let cpu = Duration::from_millis(self.rng.below(4_000));
            process.runtime.spawn(async move {
                node.replication.note_work(collection.id, cpu);
                if !collection.is_automatic {
                    let layout =
                        Layout { shards: collection.shard_count(), is_automatic: true, scatters: true };
                    _ = node.lay_out(&*collection.name, layout).await;
                }
            });
        } else if self.rng.percent(CANCEL_PERCENT) {
            tracing::warn!(ms = cluster.now_ms, name = &*collection.name, "cancelling a split");
            process.runtime.spawn(async move { node.cancel_split(&*collection.name).await });
        } else if shards <= MOST_SHARDS {
            tracing::warn!(ms = cluster.now_ms, name = &*collection.name, shards, "splitting");
            process.runtime.spawn(async move { node.split(&*collection.name, shards).await });
        }
    }

    /// Describes what is left of a split that has not ended, if there is one. Its parents must be deleted too.
    pub fn unsettled(cluster: &Cluster) -> Option<String> {
        cluster.machines.iter().find_map(|(id, machine)| {
            let (state, status) =
                machine.inspect(|it| (it.log.cluster_state(), it.replication.replicas.status()))?;
            if let Some((key, shard)) = state.shards().find(|(_, shard)| !shard.role.is_serving()) {
                return Some(format!("{key} is still {:?}, with {:?}", shard.role, shard.replicas));
            }
            let stray = status.replicas.iter().find(|replica| state.shard(replica.shard).is_none())?;
            Some(format!("node {id} still has {}", stray.shard))
        })
    }

    /// How many collections have more shards than they were created with.
    pub fn count_split(cluster: &Cluster) -> u64 {
        let count =
            |state: &ClusterState| state.collections().filter(|it| it.shards_at_creation.is_some()).count();
        let counts =
            cluster.machines.values().filter_map(|it| it.inspect(|node| count(&node.log.cluster_state())));
        counts.max().unwrap_or(0) as u64
    }
}
