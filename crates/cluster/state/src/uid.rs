//! Gives each collection its [`CollectionUid`].
//!
//! A rule may not draw a random number, so the uid is derived from one that is in the log: the leader epoch in
//! which the collection was created. A leader epoch and a position name one command, in all histories of all
//! clusters. A collection from before version 5 therefore gets the same uid again if the log goes back to before
//! the version rose.

use tideline_model::{CollectionId, CollectionUid, Digest, Version};

use crate::ClusterState;
use crate::commit::shorten;

impl ClusterState {
    /// The uid of the collection that was created at the position `id`, or `None` below version 5.
    pub(crate) fn uid_for(&self, id: CollectionId, name: &str) -> Option<CollectionUid> {
        // A collection may be older than every leader epoch that is remembered. The cluster's id then has to do.
        let mut leader_epochs = self.leader_epochs.iter().flat_map(|leader_epochs| &leader_epochs.latest);
        let leader_epoch =
            leader_epochs.rfind(|(began, _)| began.0 < id.0).map_or(0, |(_, leader_epoch)| leader_epoch.0);
        let numbers =
            [self.cluster_id().map_or(0, |cluster| cluster.0), leader_epoch, id.0].map(u64::to_le_bytes);
        let digest = Digest::of_fields([numbers.as_flattened(), name.as_bytes()]);
        (self.version >= Version::V5).then(|| CollectionUid(shorten(digest)))
    }

    pub(crate) fn give_missing_uids(&mut self) {
        for (name, &id) in self.names.clone().iter() {
            let Some(found) = self.collections.get(&id) else { continue };
            let uid = found.uid.or_else(|| self.uid_for(id, name));
            let collection = self.collection_mut(id);
            if collection.uid != uid {
                (collection.uid, collection.upgraded_after) = (uid, Some(collection.last_write));
            }
        }
    }
}
