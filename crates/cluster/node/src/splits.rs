//! Begins and cancels the split of a collection's shards.

use std::sync::Arc;

use tideline_model::{Result, Version};
use tideline_state::{Collection, Command, SplitStep};

use crate::Node;

impl Node {
    /// Begins to split the collection into so many shards, unless it has them or is getting them. The rest happens in
    /// the background.
    pub async fn split(&self, name: &str, shards: u32) -> Result<Arc<Collection>> {
        let cluster_state = self.log.read_index().await?;
        let collection = cluster_state.collection(name)?;
        if collection.would_split_into(shards)? {
            self.log.require_version(Version::V5, "a split").await?;
            let room = self.replication.spare_room_everywhere().await;
            self.commit(Command::Split(cluster_state.plan_split(collection, shards, room)?)).await?;
        }
        self.log.cluster_state().collection_by_id(collection.id).cloned()
    }

    /// Gives up the split that is under way, if there is one, and voids the requests for one that are on their way.
    pub async fn cancel_split(&self, name: &str) -> Result<Arc<Collection>> {
        let cluster_state = self.log.read_index().await?;
        let collection = cluster_state.collection(name)?;
        if collection.splitting_into().is_some() || cluster_state.version() >= Version::V6 {
            let cancel = |seen| Command::Split(SplitStep::Cancel { collection: collection.id, seen });
            self.commit_planned(|cluster_state| Ok(cancel(cluster_state.position()))).await?;
        }
        self.log.cluster_state().collection_by_id(collection.id).cloned()
    }
}
