//! Clients that try to drop collections under legal holds, and release the holds as soon as they are refused.
//!
//! The network delays and repeats commands, so copies of the refused drops go on arriving. None may take effect.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tideline_corpus::SeededRng;
use tideline_model::{CollectionId, Error, ErrorCode, Result, Snapshot};
use tideline_node::Node;
use tideline_state::{CollectionSpec, Command};

use crate::cluster::Cluster;

const MEAN_GAP_MS: u64 = 500;
/// Of 1,000 packets, at least this many are repeated, and this many are seconds late.
const REPEATED: u64 = 500;
const STRAGGLING: u64 = 20;
const HOLD: &str = "matter";

pub struct RefusedDrops {
    rng: SeededRng,
    next_ms: u64,
    /// The collections whose only drop was refused, each with the position that created it.
    spared: Arc<Mutex<BTreeSet<(String, Snapshot)>>>,
}

impl RefusedDrops {
    pub fn new(rng: SeededRng) -> Self {
        Self { rng, next_ms: 0, spared: Arc::default() }
    }

    pub fn step(&mut self, cluster: &mut Cluster) {
        let conditions = &mut cluster.network.conditions;
        conditions.repeated = conditions.repeated.max(REPEATED);
        conditions.straggling = conditions.straggling.max(STRAGGLING);
        if cluster.now_ms < self.next_ms {
            return;
        }
        self.next_ms = cluster.now_ms + 1 + self.rng.below(2 * MEAN_GAP_MS);
        let Some(process) = &cluster.machines[self.rng.pick(&cluster.ids())].process else { return };
        let name = format!("held-{}", cluster.now_ms);
        let replicas = Some(cluster.usual_replicas());
        let spec = CollectionSpec { name, shards: Some(1), replicas, ..CollectionSpec::default() };
        let (node, spared) = (process.node.clone(), self.spared.clone());
        process.runtime.spawn(async move { try_to_drop(&node, spec, &spared).await });
    }

    /// Fails if some node has seen one of the spared collections go.
    pub fn check(&self, cluster: &Cluster) -> std::result::Result<(), String> {
        for process in cluster.machines.values().filter_map(|machine| machine.process.as_ref()) {
            let cluster_state = process.node.log.cluster_state();
            for (name, created) in self.spared.lock().iter() {
                if cluster_state.position() >= *created && cluster_state.collection(name).is_err() {
                    return Err(format!("the drop of {name} was refused, and took effect"));
                }
            }
        }
        Ok(())
    }
}

async fn try_to_drop(
    node: &Node,
    spec: CollectionSpec,
    spared: &Mutex<BTreeSet<(String, Snapshot)>>,
) -> Result<()> {
    let name = spec.name.clone();
    let created = node.log.commit(Command::CreateCollection { spec, seen: Snapshot(0) }).await??;
    node.place_hold(&name, HOLD.into()).await?;
    // The drop goes straight to the log, as it would if the hold had come just after the node's own check.
    let outcome = node.log.commit(Command::DropCollection(CollectionId(created.0))).await?;
    if outcome.is_err_and(|refusal| Error::from(refusal).code == ErrorCode::Conflict) {
        spared.lock().insert((name.clone(), created));
    }
    node.release_hold(&name, HOLD.into()).await
}
