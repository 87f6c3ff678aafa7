//! Tells from the window of [`RecentIds`] whether another write may have overtaken a check.

use std::sync::Arc;

use tideline_model::Snapshot;

use crate::recent_ids::{RecentIds, window_ids};
use crate::{ClusterState, Collection, Commit, Concern, IdHashes};

impl ClusterState {
    /// About how much memory the windows take. Copies of the state share them.
    pub fn recent_id_bytes(&self) -> u64 {
        self.recent_ids.iter().chain(&self.affirmed_ids).map(|window| window.heap_bytes()).sum()
    }

    /// How many ids each node may have between their look-up and their commit. All nodes together then fill a quarter
    /// of the window, so that it doesn't forget a write's rivals while that waits for the log.
    pub fn ids_under_way_per_node(&self) -> usize {
        window_ids(self.nodes.len()) / 4 / self.nodes.len().max(1)
    }

    /// A look-up should see the writes up to this one. The window may forget them before the commit.
    pub fn fading_writes_through(&self) -> Snapshot {
        self.recent_ids.as_ref().map_or(Snapshot(0), |window| window.middle(self.nodes.len()))
    }

    /// Moves the snapshots that a commit relies on past the writes that this state can rule out as rivals. That leaves the
    /// log only the few that came later. `ids` are all those of the write.
    pub fn rule_out_rivals(&self, commit: &mut Commit, ids: &IdHashes) {
        let Ok(collection) = self.collection_by_id(commit.collection) else { return };
        let concern = commit.checked_attributes.as_ref().map_or(Concern::Everything, Concern::Attributes);
        // A purge's snapshot also says which holds it has seen.
        let is_old = |since: &Snapshot| *since < collection.last_write && !commit.purges;
        if commit
            .checked_at
            .filter(is_old)
            .is_some_and(|since| self.has_spared(collection, ids, concern, since))
        {
            commit.checked_at = Some(collection.last_write);
        }
        if commit.scopes.as_ref().is_some_and(|it| it.homes_at < collection.last_write)
            && self.links_stand(commit, Some(ids))
        {
            commit
                .scopes
                .iter_mut()
                .for_each(|scopes| Arc::make_mut(scopes).homes_at = collection.last_write);
        }
    }

    /// Whether the window has every write that the collection got after the snapshot `since`.
    pub fn knows_writes_after(&self, collection: &Collection, since: Snapshot) -> bool {
        // The writes of a restore keep their old numbers, and don't say which documents they change.
        self.recent_ids.as_ref().is_some_and(|window| window.has_all_after(since))
            && collection.restored_through() <= Some(since)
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
                .is_some_and(|window| !window.may_name(collection.id, Some(ids), (concern, &|_| true), since))
    }

    /// Whether the window has a purge after `since` that may have named one of `ids`. `None` stands for all ids.
    pub fn recalls_purge(&self, collection: &Collection, ids: Option<&IdHashes>, since: Snapshot) -> bool {
        let names = |window: &Arc<RecentIds>| {
            window.may_name(collection.id, ids, (Concern::Purges, &|_| true), since)
        };
        collection.last_purge() > since && self.recent_ids.as_ref().is_some_and(names)
    }

    /// Adds the write that has just got the number `at` to the window, which begins with the first of version 5.
    pub(crate) fn remember_ids(&mut self, at: Snapshot, commit: &Commit) {
        let empty = || Arc::new(RecentIds::new(Snapshot(at.0 - 1)));
        Arc::make_mut(self.recent_ids.get_or_insert_with(empty)).remember(at, commit, self.nodes.len());
    }

    pub(crate) fn age_ids(&mut self, tick_at: Snapshot) {
        for window in self.recent_ids.iter_mut().chain(&mut self.affirmed_ids) {
            Arc::make_mut(window).age(tick_at);
        }
    }
}
