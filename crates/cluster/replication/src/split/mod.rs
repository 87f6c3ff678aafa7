//! A node's part in splitting a collection's shards. The cluster state's module `split` lists the steps.
//!
//! A child's replica is an ordinary one that has to copy a checkpoint. If no sibling has one, a replica of the parent
//! makes it (`division`). The two steps that need a proposer are taken here.

mod division;
mod growth;
mod yielding;

use std::collections::BTreeSet;
use std::sync::Arc;

use tideline_model::{CollectionId, Error, Result};
use tideline_state::{ChainLink, ChildHistory, Collection, Command, ShardRef, ShardRole, SplitStep};
use tokio::time::sleep;

pub(crate) use self::division::Divisions;
use crate::Replicas;
use crate::messages::Request;

impl Replicas {
    /// Tells the log the hash chains of the children of this node's replicas. The first replica to do so wins.
    pub(crate) async fn keep_chaining_children(self: Arc<Self>) {
        let mut changes = self.log.changes();
        loop {
            let (cluster_state, mut has_failed) = (self.log.cluster_state(), false);
            for collection in cluster_state.collections().filter(|it| it.splitting_into().is_some()) {
                for (parent, _) in
                    collection.shards_with_refs().filter(|it| it.1.holder(self.peers.me()).is_some())
                {
                    if let Err(error) = self.chain_children(collection, parent).await {
                        tracing::debug!(%parent, %error, "can't compute the hash chains of a split yet");
                        has_failed = true;
                    }
                }
            }
            let placed_at = cluster_state.placed_at();
            drop(cluster_state);
            if has_failed {
                sleep(self.settings.maintenance_interval).await;
            } else if changes.wait_for(|state| state.placed_at() != placed_at).await.is_err() {
                return;
            }
        }
    }

    async fn chain_children(&self, collection: &Collection, parent: ShardRef) -> Result<()> {
        let ids = collection.children_of(parent.shard);
        let role = || self.log.cluster_state().shard(ShardRef { shard: ids[0], ..parent }).map(|it| it.role);
        let Some(unchained @ ShardRole::Unchained { cut }) = role() else { return Ok(()) };
        let view = self.view(parent, cut.number, cut.number, self.peers.me()).await?;
        let shards = collection.splitting_into().expect("the split is under way");
        let compute = move || match view.history_ends(shards)? {
            (own, children) if own.chain == cut.chain => Ok(children),
            _ => Err(Error::corrupt(format!("its content at write {} is not what the log says", cut.number))),
        };
        let bytes = self.replica(parent).map_or(0, |replica| replica.stored_bytes());
        let ends = self.for_child(ShardRef { shard: ids[0], ..parent }, cut.number, bytes, compute).await;
        let ends = ends.inspect_err(|_| self.report_damage(parent))?;
        let history_of = |&shard| {
            let end = ends.get(&shard).copied().unwrap_or_default();
            let head = ChainLink { number: end.last_write, chain: end.chain };
            ChildHistory { shard, head, last_purge: end.last_purge }
        };
        if role() == Some(unchained) {
            let children = ids.iter().map(history_of).collect();
            self.log.commit(Command::Split(SplitStep::Chain { parent, cut, children })).await??;
        }
        Ok(())
    }

    /// On the leader, retires the parents that no node has read for a whole [`crate::Settings::keep_unread_parents`].
    /// A request reads the shards that served when it began, so this lets those from before the switch end.
    pub(crate) async fn keep_retiring_parents(self: Arc<Self>) {
        let mut asked_at = None;
        loop {
            sleep(self.settings.keep_unread_parents).await;
            let cluster_state = self.log.cluster_state();
            let outgoing = cluster_state.collections().filter(|it| it.outgoing_shards().next().is_some());
            let outgoing = BTreeSet::from_iter(outgoing.map(|collection| collection.id));
            if outgoing.is_empty() || self.log.status().leader != Some(self.peers.me()) {
                asked_at = None;
                continue;
            }
            let read = self.peers.ask_every_node::<Vec<CollectionId>>(|| Request::ReadParents).await;
            let Some(seen) = asked_at.replace(cluster_state.position()) else { continue };
            for &collection in outgoing.difference(&read.into_values().flatten().collect()) {
                _ = self.log.commit(Command::Split(SplitStep::Retire { collection, seen })).await;
            }
        }
    }

    /// The collections whose outgoing shards have been read on this node since the last call.
    pub(crate) fn read_parents(&self) -> Vec<CollectionId> {
        let cluster_state = self.log.cluster_state();
        let outgoing = cluster_state.collections().flat_map(|collection| collection.outgoing_shards());
        let read = outgoing.filter(|&(parent, _)| self.replica(parent).is_some_and(|it| it.take_was_read()));
        read.map(|(parent, _)| parent.collection).collect()
    }
}
