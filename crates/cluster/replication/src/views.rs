//! How searches and other readers get at this node's replicas.

use std::collections::BTreeSet;
use std::sync::Arc;

use tideline_index::View;
use tideline_model::{DocId, Error, ErrorCode, NodeId, Result, Snapshot};
use tideline_state::{ClusterState, Collection, Concern, IdHashes, ShardRef};
use tokio::time::{Instant, timeout};

use crate::Replicas;
use crate::replica::{PART_FETCH_TIMEOUT, Replica};
use crate::table::ReplicaTable;

impl Replicas {
    /// Returns a view of this node's replica at snapshot `at`. It waits briefly if the replica is merely behind.
    ///
    /// `needs` is the write that the replica must have applied first. The coordinator takes it from
    /// [`tideline_state::ShardState::needed_for`].
    pub async fn view(
        &self,
        shard_ref: ShardRef,
        needs: Snapshot,
        at: Snapshot,
        coordinator: NodeId,
    ) -> Result<View> {
        let view = async {
            self.catch_up_to(needs.max(Snapshot(shard_ref.collection.0)), coordinator).await;
            self.await_replica(shard_ref).await?.view(needs, at).await
        };
        let behind = || Error::new(ErrorCode::ShardUnavailable, format!("has yet to apply write {needs}"));
        let view = timeout(self.settings.readiness_timeout, view).await.unwrap_or_else(|_| Err(behind()));
        view.map_err(|error| {
            error.within(format_args!("{shard_ref} on node {}", self.peers.me())).at([shard_ref.shard])
        })
    }

    /// A much cheaper form of [`Self::view`] for many shards, each with the write that it needs. A shard's
    /// result is `None` if `view` would have to wait or would fail, as it often does after a write.
    pub fn views_at_once(
        &self,
        wanted: impl Iterator<Item = (ShardRef, Snapshot)>,
        at: Snapshot,
    ) -> Vec<Option<View>> {
        let position = self.log.cluster_state().position();
        let replica_table = self.replica_table.borrow();
        let view = |(shard_ref, needs): (ShardRef, Snapshot)| {
            let created = Snapshot(shard_ref.collection.0);
            let is_known = position >= needs.max(created) && replica_table.placed_at >= Some(created);
            replica_table
                .replicas
                .get(&shard_ref)
                .filter(|_| is_known && replica_table.incarnation.is_some())?
                .view_at_once(needs, at)
        };
        wanted.map(view).collect()
    }

    /// Waits until these replicas have applied the writes that they need. They do so side by side, but only one is
    /// waited for at a time, so the wait takes no memory and no timer for each.
    ///
    /// It gives up once a replica has been waited for in vain. [`Self::view`] then says what is wrong with each.
    pub async fn catch_up(&self, wanted: Vec<(ShardRef, Snapshot)>, at: Snapshot, coordinator: NodeId) {
        for (shard_ref, needs) in &wanted {
            self.replica(*shard_ref).inspect(|replica| replica.want(*needs));
        }
        for (shard_ref, needs) in wanted {
            let began = Instant::now();
            let has_failed = self.view(shard_ref, needs, at, coordinator).await.is_err();
            if has_failed && began.elapsed() >= PART_FETCH_TIMEOUT.min(self.settings.readiness_timeout) {
                return;
            }
        }
    }

    /// A view that has the document, and these attributes of it, as the newest snapshot of `collection` has. This node knows
    /// one without a message or a wait if its own replica has the document, and none of the writes that the replica has yet
    /// to apply could delete it or change those.
    pub fn view_of(
        &self,
        cluster_state: &ClusterState,
        collection: &Collection,
        id: &DocId,
        attributes: &BTreeSet<String>,
    ) -> Option<View> {
        let shard_ref = ShardRef { collection: collection.id, shard: collection.shard_of(id) };
        let (shard, index) = (collection.shard(shard_ref.shard)?, self.replica(shard_ref)?.serving_index()?);
        let applied = index.applied();
        let is_spared =
            |ids| cluster_state.has_spared(collection, &ids, Concern::Attributes(attributes), applied);
        Some(index.view(applied)).filter(|view| {
            view.has(id)
                && (!shard.may_have_changed(None, Some(attributes), applied)
                    || IdHashes::of([id].into_iter()).is_some_and(is_spared))
        })
    }

    /// Says that a read found the replica damaged. It stops serving until it has checked its files, and has
    /// replaced them if need be.
    pub fn report_damage(&self, shard_ref: ShardRef) {
        if let Some(replica) = self.replica(shard_ref) {
            replica.suspect();
        }
    }

    /// Fetches the log up to `position` if this node is behind. Commands normally arrive at a limited pace,
    /// and through a parent that may be paused, which is too slow for a waiting search.
    async fn catch_up_to(&self, position: Snapshot, coordinator: NodeId) {
        if self.log.cluster_state().position() >= position
            || self.replica_table.borrow().incarnation.is_none()
        {
            return;
        }
        let mut changes = self.log.changes();
        let pull = async {
            self.log.pull_from(coordinator).await;
            if self.log.cluster_state().position() < position {
                _ = self.log.read_index().await;
            }
        };
        tokio::select! {
            biased;
            _ = changes.wait_for(|state| state.position() >= position) => {}
            _ = pull => {}
        }
    }

    /// Looks a replica up. If its collection is so new that the table doesn't know it yet, this waits for the table.
    pub(crate) async fn await_replica(&self, shard_ref: ShardRef) -> Result<Arc<Replica>> {
        let mut replica_table = self.replica_table.subscribe();
        let knows =
            |replica_table: &ReplicaTable| replica_table.placed_at >= Some(Snapshot(shard_ref.collection.0));
        let replica_table = replica_table
            .wait_for(|replica_table| replica_table.incarnation.is_none() || knows(replica_table))
            .await;
        let replica_table = replica_table.expect("the node holds the sender");
        match (replica_table.incarnation, replica_table.replicas.get(&shard_ref)) {
            (None, _) => Err(Error::new(ErrorCode::ShardRejoining, "the node is starting")),
            (_, None) => Err(Error::new(ErrorCode::ShardUnavailable, "the node has no such replica")),
            (_, Some(replica)) => Ok(replica.clone()),
        }
    }
}
