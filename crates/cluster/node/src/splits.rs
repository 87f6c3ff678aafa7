//! Begins and cancels the split of a collection's shards.

use std::sync::Arc;

use tideline_model::{CollectionId, Dated, Result, Snapshot};
use tideline_state::{Collection, Command, Refusal, SplitStep};

use crate::Node;
use crate::late::addressee;

const SPLIT_CHANGE: &str = "the last request for a split, or its cancellation";

/// What an operator asks of a collection's shards.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub shards: u32,
    /// Whether it goes on to split by itself.
    pub is_automatic: bool,
    /// Whether replicas that were placed on the ring are to be scattered.
    pub scatters: bool,
}

impl Node {
    /// Begins to split the collection into so many shards, unless it has them or is getting them. The rest happens in
    /// the background.
    pub async fn split(&self, name: impl Into<Dated<&str>>, shards: u32) -> Result<Arc<Collection>> {
        self.lay_out(name, Layout { shards, is_automatic: false, scatters: false }).await
    }

    /// Like [`Self::split`], with the further choices of a [`Layout`].
    pub async fn lay_out(&self, name: impl Into<Dated<&str>>, layout: Layout) -> Result<Arc<Collection>> {
        let Layout { shards, is_automatic, scatters } = layout;
        let (name @ Dated(_, sent), cluster_state) = (name.into(), self.log.read_index().await?);
        let collection = addressee(&cluster_state, name)?;
        let is_new = collection.would_split_into(shards)?;
        // A split scatters the new shards by itself.
        let scatters = scatters && shards == collection.shard_count();
        let is_arranged = scatters || is_automatic != collection.is_automatic;
        if is_new || is_arranged || collection.splitting_into().is_some() {
            sent.require_current(Some(collection.splits.changed_at), false, SPLIT_CHANGE)?;
        }
        let mut checked_at = cluster_state.position();
        if is_new {
            let room = self.replication.peers.spare_room_everywhere().await;
            checked_at =
                self.commit(Command::Split(cluster_state.plan_split(collection, shards, room)?)).await?;
        } else if collection.splitting_into().is_some() {
            // This only voids the cancellations that are on their way, so it places nothing.
            let (seen, placements) = (cluster_state.position(), vec![Vec::new(); shards as usize]);
            checked_at = self
                .commit(Command::Split(SplitStep::Begin { collection: collection.id, seen, placements }))
                .await?;
        }
        if is_arranged {
            let arrange =
                |seen| SplitStep::Arrange { collection: collection.id, seen, is_automatic, scatters };
            self.commit_planned(|now| {
                let changed_at = now.collection_by_id(collection.id)?.splits.changed_at;
                sent.require_current(Some(changed_at).filter(|&it| it > checked_at), false, SPLIT_CHANGE)?;
                Ok(Command::Split(arrange(now.position())))
            })
            .await?;
        }
        self.log.cluster_state().collection_by_id(collection.id).cloned()
    }

    /// Gives up the split that is under way, if there is one, and voids the requests for one that are on their way.
    pub async fn cancel_split(&self, name: impl Into<Dated<&str>>) -> Result<Arc<Collection>> {
        let (name @ Dated(_, sent), cluster_state) = (name.into(), self.log.read_index().await?);
        let collection = addressee(&cluster_state, name)?;
        let require_current = |collection: &Collection| {
            sent.require_current(
                collection.splitting_into().map(|_| collection.splits.changed_at),
                false,
                SPLIT_CHANGE,
            )
        };
        require_current(collection)?;
        if !self.cancel_as_of(collection.id, cluster_state.position()).await? {
            // What came first has voided the earlier requests too, but may have been one of them. If this is overtaken
            // again, that split has ended, and any other was asked for later.
            let cluster_state = self.log.read_index().await?;
            let collection = cluster_state.collection_by_id(collection.id)?;
            require_current(collection)?;
            if collection.splitting_into().is_some() {
                self.cancel_as_of(collection.id, cluster_state.position()).await?;
            }
        }
        self.log.cluster_state().collection_by_id(collection.id).cloned()
    }

    /// Returns false if a split has begun, been cancelled or been switched since the position `seen`.
    async fn cancel_as_of(&self, collection: CollectionId, seen: Snapshot) -> Result<bool> {
        match self.propose(Command::Split(SplitStep::Cancel { collection, seen })).await? {
            Err(Refusal::Outdated) => Ok(false),
            outcome => Ok(outcome.map(|_| true)?),
        }
    }
}
