//! Tells from the window of [`RecentIds`] whether another write may have overtaken a check.

use std::sync::Arc;

use tideline_model::Snapshot;

use crate::recent_ids::RecentIds;
use crate::{ClusterState, Collection, Commit, Concern, IdHashes};

impl ClusterState {
    /// About how much memory the window takes. Copies of the state share it.
    pub fn recent_id_bytes(&self) -> u64 {
        self.recent_ids.as_ref().map_or(0, |window| window.heap_bytes())
    }

    /// Whether the window has every write that the collection got after the snapshot `since`.
    pub fn knows_writes_after(&self, collection: &Collection, since: Snapshot) -> bool {
        // The writes of a restore keep their old numbers, and don't say which documents they change.
        self.recent_ids.as_ref().is_some_and(|window| window.has_all_after(since))
            && collection.origin.as_ref().is_none_or(|origin| origin.last_write <= since)
    }

    /// Whether it is certain that no write of this concern has named one of `ids` after the snapshot `since`.
    pub fn has_spared(
        &self,
        collection: &Collection,
        ids: &IdHashes,
        concern: Concern<'_>,
        since: Snapshot,
    ) -> bool {
        self.knows_writes_after(collection, since)
            && self
                .recent_ids
                .as_ref()
                .is_some_and(|window| !window.may_name(collection.id, ids, (concern, &|_| true), since))
    }

    /// Adds the write that has just got the number `at` to the window, which begins with the first of version 5.
    pub(crate) fn remember_ids(&mut self, at: Snapshot, commit: &Commit) {
        let empty = || Arc::new(RecentIds::new(Snapshot(at.0 - 1)));
        Arc::make_mut(self.recent_ids.get_or_insert_with(empty)).remember(at, commit, self.nodes.len());
    }

    pub(crate) fn age_ids(&mut self, tick_at: Snapshot) {
        if let Some(window) = &mut self.recent_ids {
            Arc::make_mut(window).age(tick_at);
        }
    }
}
