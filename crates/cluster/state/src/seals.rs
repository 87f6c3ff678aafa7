//! Remembers at which writes a collection has been sealed.
//!
//! The list of signers must confirm the backups that a retired key has sealed. With these it can do so without having
//! a digest for every write.

use std::sync::Arc;

use tideline_model::{CollectionId, Snapshot};

use crate::{ChainLink, ClusterState, Collection, Outcome};

/// Enough for seven years of hourly backups. Beyond it the oldest are forgotten.
const MAX_SEALS: usize = 1 << 16;

impl Collection {
    /// Up to this write it may have been sealed without a record, by an earlier release or in another cluster.
    pub fn unrecorded_seals_through(&self) -> Snapshot {
        self.origin
            .iter()
            .map(|origin| origin.last_write)
            .chain(self.upgraded_after)
            .max()
            .unwrap_or_default()
    }
}

impl ClusterState {
    pub(crate) fn note_seal(&mut self, at: Snapshot, id: CollectionId, link: ChainLink) -> Outcome {
        let Err(place) = self.collection_by_id(id)?.sealed.binary_search_by_key(&link.number, |it| it.number)
        else {
            return Ok(self.position);
        };
        let sealed = Arc::make_mut(&mut self.collection_mut(id).sealed);
        sealed.insert(place, link);
        sealed.drain(..sealed.len().saturating_sub(MAX_SEALS));
        Ok(at)
    }
}
