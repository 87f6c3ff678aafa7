//! The table of this node's replicas. One task keeps it equal to what the cluster state places on the node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tideline_model::{CollectionId, Error, ErrorCode, Result, ShardId, Snapshot};
use tideline_state::{ClusterState, Incarnation, ShardRef};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::Replicas;
use crate::replica::Replica;

#[derive(Default)]
pub(crate) struct ReplicaTable {
    /// `None` until this start of the node is registered. No replica is started before that.
    pub incarnation: Option<Incarnation>,
    /// The cluster state's `placed_at` when the table was last brought up to date.
    pub placed_at: Option<Snapshot>,
    pub replicas: BTreeMap<ShardRef, Arc<Replica>>,
}

impl Replicas {
    pub(crate) fn replica(&self, shard_ref: ShardRef) -> Option<Arc<Replica>> {
        self.replica_table.borrow().replicas.get(&shard_ref).cloned()
    }

    pub(crate) fn replicas(&self) -> Vec<Arc<Replica>> {
        self.replica_table.borrow().replicas.values().cloned().collect()
    }

    pub(crate) fn has_started_replicas(&self) -> bool {
        self.replica_table.borrow().placed_at.is_some()
    }

    /// Starts a replica for each shard that is placed on this node or was left on its disk, and updates each
    /// replica's goal when its shard changes.
    ///
    /// A node may hold tens of thousands of replicas, so it looks only at those of the collections that have changed.
    pub(crate) async fn keep_replica_table(
        self: &Arc<Self>,
        incarnation: Incarnation,
        mut on_disk: Vec<ShardRef>,
    ) {
        let mut changes = self.log.changes();
        let mut before = Arc::<ClusterState>::default();
        let (mut tasks, mut retired) = (JoinSet::new(), BTreeSet::new());
        loop {
            let cluster_state = changes.borrow_and_update().clone();
            let changed = cluster_state.collections_changed_since(&before);
            // A shard may have been placed here again while its old replica was deleting itself.
            if !retired.is_empty() || self.replica_table.borrow().placed_at != Some(cluster_state.placed_at())
            {
                let collections =
                    changed.iter().chain(&retired).filter_map(|&id| cluster_state.collection_by_id(id).ok());
                let shards = collections.flat_map(|collection| collection.all_shards());
                let placed = shards
                    .filter(|(_, shard)| shard.holder(self.peers.me()).is_some())
                    .map(|(shard_ref, _)| shard_ref);
                self.start_replicas(&cluster_state, incarnation, placed.chain(on_disk.drain(..)), &mut tasks);
            }
            changed.into_iter().for_each(|collection| self.update_goals(collection, &cluster_state));
            before = cluster_state;
            retired = tokio::select! {
                biased;
                Some(Ok(shard_ref)) = tasks.join_next() => self.remove_retired(shard_ref, &mut tasks),
                _ = changes.changed() => BTreeSet::new(),
            };
        }
    }

    /// Takes the replicas whose tasks have ended out of the table, and returns their collections.
    fn remove_retired(&self, first: ShardRef, tasks: &mut JoinSet<ShardRef>) -> BTreeSet<CollectionId> {
        let retired = Vec::from_iter(std::iter::from_fn(|| tasks.try_join_next()?.ok()).chain([first]));
        self.replica_table.send_modify(|table| {
            for shard_ref in &retired {
                assert!(table.replicas.remove(shard_ref).is_some(), "{shard_ref} had two tasks");
            }
        });
        retired.iter().map(|shard_ref| shard_ref.collection).collect()
    }

    fn update_goals(&self, collection: CollectionId, cluster_state: &ClusterState) {
        let [first, last] = [0, u32::MAX].map(|shard| ShardRef { collection, shard: ShardId(shard) });
        self.replica_table
            .borrow()
            .replicas
            .range(first..=last)
            .for_each(|(_, replica)| replica.update_goal(cluster_state));
    }

    fn start_replicas(
        self: &Arc<Self>,
        cluster_state: &ClusterState,
        incarnation: Incarnation,
        keys: impl Iterator<Item = ShardRef>,
        tasks: &mut JoinSet<ShardRef>,
    ) {
        self.replica_table.send_modify(|replica_table| {
            replica_table.incarnation = Some(incarnation);
            replica_table.placed_at = Some(cluster_state.placed_at());
            for shard_ref in keys {
                let is_new = Snapshot(shard_ref.collection.0) > incarnation.0;
                replica_table
                    .replicas
                    .entry(shard_ref)
                    .or_insert_with(|| Replica::start(self.clone(), shard_ref, cluster_state, is_new, tasks));
            }
        });
    }

    pub(crate) async fn await_incarnation(&self) -> Result<Incarnation> {
        let mut replica_table = self.replica_table.subscribe();
        let registered = async {
            replica_table
                .wait_for(|replica_table| replica_table.incarnation.is_some())
                .await
                .ok()?
                .incarnation
        };
        let incarnation = timeout(self.settings.readiness_timeout, registered).await.ok().flatten();
        incarnation.ok_or_else(|| Error::new(ErrorCode::ShardUnavailable, "the node is starting"))
    }
}
