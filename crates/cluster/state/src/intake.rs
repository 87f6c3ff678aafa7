//! Takes an archive's writes into a collection that is being restored, is being opened, or follows a newer backup.
//!
//! The writes come in batches, each of which must continue the hash chain. The *intake* ends once that is the archive's.

use std::sync::Arc;

use tideline_model::{CollectionId, Snapshot, Version};

use crate::{ChainLink, ClusterState, Collection, Origin, Outcome, Refusal, RestoreBatch, Stage};

impl Collection {
    /// The last write that has arrived.
    pub fn reached(&self) -> ChainLink {
        self.life.reached.unwrap_or(ChainLink { number: self.last_write, chain: self.chain })
    }

    /// The archive's last write, for as long as some have yet to arrive.
    pub fn awaited_end(&self) -> Option<ChainLink> {
        let end = |origin: &Origin| ChainLink { number: origin.last_write, chain: origin.chain };
        match &self.life.next {
            Some(next) => Some(end(&next.origin)),
            None if self.is_restoring => self.origin.as_deref().map(end),
            None => self.life.reached.and(Some(ChainLink { number: self.last_write, chain: self.chain })),
        }
    }

    /// The writes up to this one come from an archive. They are in batches, and were committed after their numbers.
    pub fn restored_through(&self) -> Option<Snapshot> {
        let origins = self.origin.iter().chain(self.life.next.iter().map(|next| &next.origin));
        let closed = Some(self.life.closed_after).filter(|&it| it > Snapshot(0));
        origins.map(|origin| origin.last_write).chain(closed).max()
    }
}

impl ClusterState {
    /// Appends a batch of archived writes, if it continues the collection's hash chain. A duplicate of the
    /// last batch changes nothing.
    pub(crate) fn restore(&mut self, at: Snapshot, restore: &RestoreBatch) -> Outcome {
        let RestoreBatch { commit, after, head, shard_heads, last_purge } = restore;
        let collection = self.collection_by_id(commit.collection)?;
        if collection.reached().chain == head.chain {
            return Ok(self.position);
        }
        if collection.awaited_end().is_none() || collection.reached().chain != *after {
            return Err(Refusal::Outdated);
        }
        self.check_commit(commit)?;
        let restored_at = (self.version >= Version::V5).then_some(at);
        let collection = self.collection_mut(commit.collection);
        match &mut collection.life.reached {
            Some(reached) => *reached = *head,
            None => (collection.last_write, collection.chain) = (head.number, head.chain),
        }
        if commit.purges {
            // One that is being opened knows its last purge already.
            let known = collection.restored_purge.filter(|_| collection.life.stage == Stage::Opening);
            collection.restored_purge = known.max(*last_purge);
        }
        for (part, &link) in commit.parts.iter().zip(shard_heads) {
            collection.shard_mut(part.shard).append(link, head.chain, part, commit, restored_at);
        }
        self.end_intake_if_whole(at, commit.collection);
        Ok(at)
    }

    pub(crate) fn end_intake_if_whole(&mut self, at: Snapshot, id: CollectionId) {
        let collection = &self.collections[&id];
        if collection.awaited_end().is_some_and(|end| end.chain == collection.reached().chain) {
            self.end_intake(at, id);
        }
    }

    /// Gives the collection all that its archive says of it. From here on the archive's last snapshot is its newest.
    pub(crate) fn end_intake(&mut self, at: Snapshot, id: CollectionId) {
        let collection = self.collection_mut(id);
        let Some(end) = collection.awaited_end() else { return };
        (collection.last_write, collection.chain) = (end.number, end.chain);
        (collection.is_restoring, collection.life.reached, collection.life.closed_into) = (false, None, None);
        if let Some(next) = collection.life.next.take() {
            self.adopt_backup(at, id, Arc::unwrap_or_clone(next));
        } else if collection.life.stage == Stage::Opening {
            self.set_stage(at, id, Stage::Open);
        }
    }
}
