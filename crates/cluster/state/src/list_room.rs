//! Keeps the room that a patch has found in its lists of keywords from being taken unseen before its commit.
//!
//! Patches that race on one list should all take effect, so a rival must not simply outdate the check. Instead each
//! collection adds up how much its writes can have lengthened any one list. A patch is safe until that sum has risen by
//! more than the room that it found, and only after that do its rivals count. This needs version 8.

use std::collections::BTreeSet;

use tideline_model::Value;

use crate::{Collection, Commit, ListRoom};

impl Collection {
    /// Says that each of these lists has room for `spare` keywords besides those of the write, as of the last write.
    pub fn list_room(&self, names: BTreeSet<String>, spare: usize) -> ListRoom {
        ListRoom { checked_at: self.last_write, names, growth_through: self.list_growth + spare as u64 }
    }

    /// A commit that was sent before the version rose doesn't say how much it adds, and may fill a list.
    pub(crate) fn note_list_growth(&mut self, commit: &Commit) {
        self.list_growth += commit.list_growth.unwrap_or(Value::MAX_KEYWORDS) as u64;
    }

    /// The commit's room, if the writes since its check were large enough to take it.
    pub(crate) fn doubtful_room<'a>(&self, commit: &'a Commit) -> Option<&'a ListRoom> {
        commit.list_room.as_deref().filter(|room| self.list_growth > room.growth_through)
    }
}
