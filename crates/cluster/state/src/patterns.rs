//! When the collections that a pattern of names stands for last changed, and when their attributes came.
//!
//! A search at an old snapshot must not take today's collections for those of then. A second site answers at its first site's
//! numbers, and never hears of a collection that came and went between two backups. So from version 8 on, each seal says when
//! its cluster's collections last changed.

use tideline_model::{Snapshot, Version};

use crate::closing::starting_with;
use crate::{ClusterState, Collection, Origin};

/// A name that has had a collection, and has none now.
pub struct Gone<'a> {
    pub name: &'a str,
    pub dropped_at: Snapshot,
    /// If it was a follower, the last snapshot of its first site that it had.
    pub followed_through: Option<Snapshot>,
}

impl Collection {
    /// The first snapshot that has the attribute. One that was added before version 8 counts as having come with the collection.
    pub fn attribute_added_at(&self, name: &str) -> Snapshot {
        let origins = self.origin.iter().chain(self.life.next.iter().map(|next| &next.origin));
        let mut records = origins.map(|it| &it.added_at).chain([&*self.added_at]);
        records.find_map(|it| it.get(name).copied()).unwrap_or(self.created())
    }

    /// The position that first created it, in whichever cluster that was.
    pub fn created(&self) -> Snapshot {
        self.origin.as_ref().map_or(self.made_at(), |origin| origin.created)
    }
}

impl ClusterState {
    /// The names that begin so, and whose collections have been dropped.
    pub fn gone_beginning<'a>(&'a self, beginning: &str) -> impl Iterator<Item = Gone<'a>> {
        let gone = starting_with(&self.dropped, beginning).filter(|it| !self.names.contains_key(it.0));
        gone.map(|(name, &dropped_at)| {
            let followed_through = self.namesakes.get(name).and_then(|it| it.followed_through);
            Gone { name, dropped_at, followed_through }
        })
    }

    /// For a collection that comes from another cluster's archive, a position by which it was here.
    pub fn arrival_of(&self, collection: &Collection) -> Option<Snapshot> {
        let arrival = |origin: &Origin| collection.made_at().max(Snapshot(origin.through.0 + 1));
        let foreign = collection.origin.as_deref().filter(|it| !self.has_made(it));
        foreign.map(arrival).map(|it| it.min(self.position))
    }

    /// Records that a collection has been dropped, restored, closed or opened.
    pub(crate) fn note_change_of_names(&mut self, at: Snapshot) {
        self.names_changed_at = (self.version >= Version::V8).then_some(at);
    }
}
