//! The ids that writes have reserved, because others kept overtaking their checks.
//!
//! The log only makes reservations known, and coordinators heed them. No rule of a commit reads them, so one that
//! is lost or ignored costs another check, and nothing else.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, Snapshot};

use crate::IdHashes;

const MAX_RESERVATIONS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reservation {
    pub number: Snapshot,
    pub collection: CollectionId,
    pub ids: IdHashes,
}

/// The oldest comes first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Reservations(VecDeque<Reservation>);

impl Reservation {
    /// Whether a write of these ids may touch a reserved one. `None` stands for all ids.
    pub fn is_in_the_way(&self, collection: CollectionId, ids: Option<&IdHashes>) -> bool {
        self.collection == collection && ids.is_none_or(|ids| self.ids.overlaps(ids))
    }
}

impl Reservations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Reservation> {
        self.0.iter()
    }

    /// The oldest make room for it, since those are the likeliest to have lost their coordinators.
    pub fn add(&mut self, new: Reservation) {
        self.0.push_back(new);
        while self.0.len() > MAX_RESERVATIONS
            || self.iter().map(|it| it.ids.count()).sum::<usize>() > IdHashes::MAX_IDS
        {
            self.0.pop_front();
        }
    }

    pub fn end(&mut self, is_over: impl Fn(Snapshot) -> bool) {
        self.0.retain(|it| !is_over(it.number));
    }
}
