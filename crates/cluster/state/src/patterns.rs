//! When the collections that a pattern of names stands for last changed, and when their attributes came.
//!
//! A search at an old snapshot must not take today's collections for those of then. A second site answers at its first site's
//! numbers, and never hears of a collection that came and went between two backups. So from version 8 on, each seal says when
//! its cluster's collections last changed.
//!
//! Nor does a second site hear of a collection before that arrives. So each seal also points to the collections beside its own in
//! the order of names. Those that a pattern stands for are consecutive, so if any is missing, one of the others points to a gap.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use tideline_model::{Snapshot, Version};

use crate::closing::starting_with;
use crate::{ClusterState, Collection, Origin, Stage};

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

    /// See [`Origin::neighbours`].
    pub(crate) fn neighbours_of(&self, name: &str) -> Vec<(usize, Snapshot)> {
        let unless_closed = |(_, id)| self.collections.get(id);
        let before = self.names.range::<str, _>((Unbounded, Excluded(name))).rev().find_map(unless_closed);
        let after = self.names.range::<str, _>((Excluded(name), Unbounded)).find_map(unless_closed);
        let alike = |other: &str| name.bytes().zip(other.bytes()).take_while(|(a, b)| a == b).count();
        let both = before.into_iter().chain(after).filter(|_| self.version >= Version::V8);
        both.map(|it| (alike(&it.name), it.created())).collect()
    }

    /// Whether the first site of one of these followers has a collection whose name begins so, and which has not arrived.
    pub fn awaits_collection(&self, beginning: &str, found: &[&std::sync::Arc<Collection>]) -> bool {
        let followers = found.iter().filter(|it| it.life.follows.is_some() && it.life.stage == Stage::Open);
        let neighbours = followers.filter_map(|it| it.origin.as_ref()).flat_map(|it| &it.neighbours);
        let mut awaited = BTreeSet::from_iter(neighbours.filter(|it| it.0 >= beginning.len()).map(|it| it.1));
        if !awaited.is_empty() {
            self.collections_beginning(beginning).for_each(|it| _ = awaited.remove(&it.created()));
        }
        !awaited.is_empty()
    }

    /// Records that a collection has been dropped, restored, closed or opened.
    pub(crate) fn note_change_of_names(&mut self, at: Snapshot) {
        self.names_changed_at = (self.version >= Version::V8).then_some(at);
    }
}
